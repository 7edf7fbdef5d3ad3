# 83.5: A flooded publisher's orders lose their places (open, no test in CI)

A model that read [an earlier account](../one-hold.md) found that it had no number. It showed again among seven real daemons on a starved machine, where a fifth of the batches had no vote, nearly all for want of a notice.

**How it shows.** A publisher that is rationed or flooded sends no notices, so its orders are placed `late`.

**Cause.** A node that is short of time leaves out its notices to the clerks. Whoever can flood it can cause that.

## What was tried

Each rule ran once through the ten tests of `testbed/sim/tests/overload.rs`, where 30 simulated slow hosts are all clerks. A notice costs such a host a third of what a small batch does. The capacity test needs 9 runs of 25 to hold.

| While the node is strained | While it has a ration | Tests that fail | Runs that hold |
|---|---|---|---|
| No notices, as now | No notices | 0 | Enough |
| All notices | All | 4 | 0 |
| All | None | 3 | 5 |
| To a quorum of the clerks | None | 1 | 7 |
| To half of the clerks | None | 1 | Enough |
| To half | To half | 4 | 0 |
| All, and a batch stays open for 50 ms | The same | 4 | Enough |
| The same for 75 or 100 ms | The same | 7 and 9 | |
| The same, but only until a second order joins | The same | 5 and 7 | |
| All, and open for 50 ms | All | 6 | 0 |
| All, and open for 25, 35 or 50 ms | None | 2 to 4 | 8, or enough |

I had expected longer batches to pay for the notices, and at 50 ms they do restore the capacity. But a ration outlasts an overload by seconds, and the wait then makes orders too old for the tests of recovery.
Notices to half of the clerks came nearest. Under a third of the clerks could then make every such order late, so it would not end the attack.

## State

Real attempts failed. Sending every notice is right, but it takes about a quarter off an overloaded venue's capacity, and that venue then does not recover from a pause in time. It needs a cheaper notice first.
