# 98.4: Mending a split to the side with fewer rosters stops the venue (open, no test in CI)

A tester, a model, found this on real daemons, while it tested the fix of [82.1](82.1-mended-split-stops-the-tape.md).

- **Promise.** After two rosters of one number, governing.md lets either stand unless the clerks of one have made blocks. The others' nodes delete `rosters.toml`, and start with the right venue file.
- **How it shows.** Four clerks take rosters 2 and 3, which only admit members, and confirm an order. Another roster 2 stands. After the manual's steps the venue is not ready within 20 s. Node 1 refuses orders as `catching_up`, and its clerk does not vote. `status` says only that the tape "needs 3 of its 4 clerks".
- **Cause.** The last block names roster 3, and the nodes now have only 2. `lacks_roster` in the core then keeps a node from opening, and since [84.1](84.1-two-revocations-stop-a-waiting-handover.md) the same comparison in `office.rs` keeps its clerk from voting. The folder `tape` keeps only the rosters up to its clerks', so nothing refuses this repair. By the code, a further signed roster would end the wait, but we did not try that.
- **Script.** tests/open_bugs/core_finds/split-is-mended-to-the-shorter-side.py showed it in 2 of 2 runs. Its control and release 0.4.0 passed in one run each. At b88321ad the tape went on, but the node refused orders too.

## State

It is open.
