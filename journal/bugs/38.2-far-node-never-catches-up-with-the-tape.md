# 38.2: A far node that has once fallen behind a busy tape falls further behind for good

The tape's first tester, a model, found it. Its grade is Stall, and it is fixed.

## The promise

Once the faults end, every node catches up (Recovery), and every node has the same blocks (OneTape).

## How it shows

Three clerks are in one place, and one publishes 800 orders of 1,000 bytes a second. A member that is 75 ms away, one way, follows the tape one block behind. It is killed, and returns on its own disk after 5 s.
Its stream has caught up a second later. Its tape is then 116 blocks behind, and after another 40 s it is 411 behind. `status` shows the lag, but names no cause.

At 200 orders a second it caught up in under 2 s. A joiner at that distance fetched about 500 KB of tape a second, and one on loopback had 3.8 MB within 2 s. Each is one run, of a debug build.

## The cause

A member normally gets only each block's outline, and takes the batches from its own log. Once one block's batches were 100 ms late, `Follower::want_batches` in crates/replica
asked for whole blocks until the node was level with its feed, though the log soon had them all again. Whole blocks come at one window of 64 pieces, or 75 KB, for each round trip.
That is 500 KB/s at this distance, so a faster tape is never reached.

## The fix

Since e0b5ef73 it goes back to outlines once the stream has the batches. In two runs the member was then 1 and 53 blocks behind as its stream caught up.
The replica's tests cover it, and tests/record/far_member.py plays it on real daemons. A node that needs blocks whose orders no log still holds is bound by the window as before.
