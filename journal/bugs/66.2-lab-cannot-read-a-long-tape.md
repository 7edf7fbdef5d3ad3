# 66.2: A checked lab run says that no order is on a long tape

After [80 s at 20,000 orders/s](../machines-with-the-tape.md#the-last-run), `lab run --check` reported 0 of 1,385,713 orders on the tape, though nearly all were confirmed and every node had the same last block. It is the lab's fault.

**Cause.** The lab read the tape only after the run, from one node, and stopped at any error without a word. The error was most likely `too_old`: that tape held over 300 MB, and a node of the lab keeps less.

**Fix.** The lab follows the tape while orders flow, and turns to the next node whenever one fails. If no node gives a block, the report says which block and why.

**Cost.** In a checked run, one node now serves a reader of the tape while it is measured.

**Test.** `a_checked_run_reads_the_whole_tape_though_its_first_node_will_not_give_it_at_the_end` in `tests/lab/main.rs` takes that node's socket away, since 300 MB are too much for CI. The old lab then reported 0 of 40 orders.

## State

It is fixed. Seven real daemons then took 20,000 orders a second for 82 s, and the lab found all 1,640,000 on the tape.
