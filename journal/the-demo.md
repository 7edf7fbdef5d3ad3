# The demo that never ended

On up to five cores `evencast demo` ran 20 nodes, waited 300 s and failed. The simulator showed the same at 32, which is what eight cores ran.

## The cause
A peer that seems to be next door and answers from afar may be at the far end of a tunnel, and over 5% of such peers made a node `degraded`. But only the peer's own answers show that, so two lying neighbours were enough.
As many as may be lying now count for nothing. Each is still listed as `hidden`.

That had hidden another fault. A node beside liars had stayed `degraded` while its peers' new anchors were still held low, and now said `fair` with two of them 10 ms late. Those count as waiting now.

## Ending within a minute
With that mended, the open venue still took 70 s to become fair on two cores, because forged hops drag out its surveys. A listed venue takes 6 s, and is what a real venue runs, so the demo lists its sites. `--vouch none` shows the open one.
It waits 25 s at most, and then measures what it has and says so. I also dropped a fifth venue, the honest twin, whose figure was never printed, and capped the size at 40 nodes: four venues of 100 overloaded a shared machine.

The first runs on a busy machine gave Evencast a head start of 14 to 66 ms, though no liar gained. That was [a stall taken for a queue](odd-replies.md).

Its figures are tested with `--simulate`, since load can falsify any real one. The test on real daemons asks only that it ends, and delivers every order.
