# 35.1: While a sender's anchor is silent, the length that it covers passes for a queue

The sixth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. It came with the fix of 31.7.

## The promise

docs/distance.md says that no copy comes before its instant, and that a neighbour is held back only by what exceeds the vouched length.

## How it shows

The venue is listed, nobody lies, and there is no queue. The sender's uplink takes 15 ms. Its site is vouched for with an anchor of that length, and no last link is stated. The anchor makes no ICMP for 30 s or more.
A member on the sender's router then reads 15 to 18 ms late, and the sender is `degraded`. When the anchor answers again, that member reads 14 to 15 ms **early**. That lasted for about 7 s in the run that timed it, and its end was under `fair`.
It showed in 2 runs of 2. A sender with no neighbour is only `degraded`. At 8dbe794 the same two runs stayed within 0.4 and 4.2 ms, and with the last link stated the peers stay within 2 ms.

## The cause, before the fix

This is by reading. `Uplink::handle_check` in crates/distance/src/listed/uplink.rs gives the anchor up and holds the next hop to `to_hop`, which is zero where no last link is stated. So the link's 30 ms are taken off every round trip, and given as a margin.
`handle_recall` drops that margin at once, but the credits stay 15 ms short until each station has been timed afresh.

## The fix

Where the roster states no length for the last link, the hop is held to the dead anchor's length, since it is no farther. When the anchor answers again the checks go back to it and forget nothing, so a margin lasts as long as the credits that go with it.

The first form held the hop to the anchor's length always. The tester saw, by reading, that this hides a standing queue where a short last link is stated and the anchor is far. That is still so if the last link is not stated, or is stated as zero.

In the tester's script the neighbour then read within 2 ms throughout, under `fair`, in two runs. In a third, beside a build on the same cores, it was up to 8 ms late for a while, under `degraded`. The test is `a_silent_anchor_neither_makes_a_queue_nor_hides_one`.
