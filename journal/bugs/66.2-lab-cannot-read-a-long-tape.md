# 66.2: A checked lab run says that no order is on a long tape (open, no test in CI)

After [80 s at 20,000 orders/s](../machines-with-the-tape.md#the-last-run), `lab run --check` reported 0 of 1,385,713 orders on the tape, though nearly all were confirmed and every node had the same last block. It is the lab's fault, and is open, with no test.

`read_blocks` in `testbed/lab/src/finality.rs` stops at any error, and does not report it. The error was most likely `too_old`: that tape held over 300 MB, and a node of the lab keeps less. A run of 30 s was read in full.
The lab should read the tape while orders flow, and say why a reading stopped.
