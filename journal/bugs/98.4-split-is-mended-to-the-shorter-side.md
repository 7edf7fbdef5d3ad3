# 98.4: Mending a split to the side with fewer rosters stops the venue

A tester, a model, found this on real daemons, while it tested the fix of [82.1](82.1-mended-split-stops-the-tape.md).

- **Promise.** After two rosters of one number, governing.md lets either stand unless the clerks of one have made blocks. The others' nodes delete `rosters.toml`, and start with the right venue file.
- **How it shows.** Four clerks take rosters 2 and 3, which only admit members, and confirm an order. Another roster 2 stands. After the manual's steps the venue is not ready within 20 s. Node 1 refuses orders as `catching_up`, and its clerk does not vote. `status` says only that the tape "needs 3 of its 4 clerks".
- **Cause.** The last block names roster 3, and the nodes now have only 2. `lacks_roster` in the core then keeps a node from opening, and since [84.1](84.1-two-revocations-stop-a-waiting-handover.md) the same comparison in `office.rs` keeps its clerk from voting. The folder `tape` keeps only the rosters up to its clerks', so nothing refuses this repair. By the code, a further signed roster would end the wait, but we did not try that.
- **Script.** A script, since replaced by the test below, showed it in 2 of 2 runs. Its control and release 0.4.0 passed in one run each. At b88321ad the tape went on, but the node refused orders too.

## The fix

No block can name a lower roster than the one before. Release 0.4.0 derives blocks by that rule, and readers look a writer's firm up by that number.

| Option | Verdict |
|---|---|
| A quorum of reports lowers the number | Two clerks that are slow to get a roster and one false clerk would be such a quorum. |
| A mended node stops waiting for a number that it has given up | A node that never had that roster cannot tell it from one that is still to come. And the next true roster 3 would change the firms of blocks that are already final. |
| **The tape keeps the rosters that it has named, and yields only to as many** | Only this was built. It is the mechanism of 82.1. |

So a repair that comes too soon changes nothing. `validate` fails, `roster_alarm` says why, and the node trades on the rosters that it had. The shorter side stands once the signers have made it as long, which `reseed` does at no cost.

## State

It is fixed. `a_split_is_mended_to_its_shorter_side_only_once_that_is_as_long_and_the_venue_trades_meanwhile` in tests/operate/rosters.rs shows it. While the split lasts, a node that only ever had the shorter side waits for the roster that the tape names, and its clerk enters no new epoch. That is part of [4.6](4.6-forked-rosters.md).
