# 25.3: A node that restarts while its uplink is busy in bursts credits some peers too little

The fourth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. The fix of 5.2 for a queue that outlasts a restart made it more frequent and larger.

## The promise

The peers of a node that says `fair` read together, and a restart may cost time but never a right answer.

## How it shows

The venue lists no sites, and nobody lies. For 6 s after a node's restart, the delay of its router's uplink swings between 0.2 ms and 15 or 20. Half a minute after that has ended, some peers still read 6 to 20 ms late, mostly under `fair`.
In one run they read 71 ms apart under `fair`, and in another a peer had no credit at all, also after the next restart. Peers were over 5 ms apart after 10 of 15 such restarts.
At d957075 that was so after 4 of 13, by up to 14 ms, and where the direction was noted a peer was early. With restarts and no bursts they read within 0.3 ms.
With bursts and no restart they were 5 and 20 ms apart in two runs of seven, both on a very busy machine, and within 1 ms in the rest. So a restart is not the only way in.

## The cause

This is by reading. `true_round_trip` in crates/survey/src/track/replies.rs now takes the longest recent queue off the first reply of a saved anchor, although that reply may have met no queue.
`take_back_rises` in uplink.rs can then take more off, since such an anchor is noted as raised whether or not it rose. The floor cannot rise again for the minute in which the queue is remembered, and it is saved meanwhile.
A peer whose credit falls to nothing also passes for a neighbour, so that all others get a margin over it.

## What was done, and what is left

That fix of 5.2 is undone, so the first reply of a saved anchor is treated as before. **The bug is still open.** Peers then read 9 to 20 ms apart after 3 of 6 such restarts, under `fair`.
The cause of that was not traced. `take_back_rises` can still take a queue off a reply that met none. The script is in tests/open_bugs/fairness_finds.
