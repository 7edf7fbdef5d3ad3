# The demo that never ended

On up to five cores `evencast demo` ran 20 nodes, waited 300 s and failed. The simulator showed the same at 32, which is what eight cores ran.

## The cause
A peer that seems to be next door and answers from afar may be at the far end of a tunnel, and over 5% of such peers made a node `degraded`. But only the peer's own answers show that, so two lying neighbours were enough.
As many as may be lying now count for nothing. Each is still listed as `hidden`.

That had hidden another fault. A node beside liars had stayed `degraded` while its peers' new anchors were still held low, and now said `fair` with two of them 10 ms late. Those count as waiting now.

## Ending within a minute
With that mended, the open venue still took 70 s to become fair on two cores, because forged hops drag out its surveys. A listed venue takes 6 s, and is what a real venue runs, so the demo lists its sites. `--vouch none` shows the open one.
It waits 12 s at most, and then measures what it has and says so. I also dropped a fifth venue, the honest twin, whose figure was never printed.

The first runs on a busy machine gave Evencast a head start of 14 to 66 ms, though no liar gained. I put that down to [a stall taken for a queue](odd-replies.md), and was only partly right.
All four venues started at once, which really did back up the wires, and with the tape's clerks that took two shared cores to 319 ms and four past the minute. They now run one after another, with 13 to 26 nodes. The simulated part on posts had grown to 31 s on two cores, and has 30 nodes where it had 60.

Its figures are tested with `--simulate`, since load can falsify any real one. The test on real daemons asks only that it ends, and delivers every order.

On a machine at a load of over 100 it took 37 s on two cores and on four, and 38 s on eight. The best liar led by 15 to 16 ms against a ping, and by 65 us at most against Evencast.
Many nodes had not said `fair` by the 12 s. One that I asked in a like venue was still looking for ECMP branches: two late datagrams pass for a sign of them, which costs up to 22 s of `unknown` and no credit. Asking that sign to recur would let a node say `fair` before a real branch had shown.
