# Crediting only what no host can fake

Gates are gone. [anchors.md](anchors.md) says why they passed here and failed on real routers.

All figures are simulated, unless they are said to be from real routers.

## The problem
Release 0.1.0 credited each peer up to its last router, and capped the last link at 3.5 ms. Its own attack table showed what that cost: `routed-block` gained 49 ms,
`flood-router` 3.2 ms and `all` 15.1 ms, against a target of 50 us. The remedies were options that a venue had to set.

The test `a_remote_site_and_a_queue_draw_the_same_replies` shows why no cleverer probe would do. An honest site 3 ms out and a liar that holds a 3 ms queue
draw the same packets. A tenth of `clean`'s last hops are such sites. So from probes alone, a head start of 1 ms and no gain from lying cannot both be had.

## Options

| | Gain | Head start at p99, 4,000 nodes | |
|---|---|---|---|
| Last router, link capped at 3.5 ms (c57d7a9) | 3.2 to 49 ms | 349 us | Lost |
| Last router, link not credited | A queue wins nothing. A chain of forged hops still wins its whole lie, since the long link need not be the last | about 2 ms at 100 nodes | Lost |
| Credit only pinned subnets | Nothing | Every unpinned member is late by its whole distance | Kept as `pinned_only` |
| **Credit up to the town's gate** (f884d0f) | Under 50 us for those attacks | 2.9 ms | The default |
| **The same, and the keeper vouches for remote links** | The same | 0.6 ms | One command for each remote site |

The design says that rule 1 wins where no evidence tells a liar from an honest peer, so the default gives up the head start. Nearly all of the 2.9 ms is the
late side: the earliest reader is under 0.4 ms ahead of the median. Vouching brings in a fact from outside, as pins and landmarks already did.

The idea behind the gate: a liar can forge anything behind its router, but nothing on the way to it. That way ends in a run of short links. The first such run that
voters from many places cannot go round is real, whatever follows. It rests on an assumption, that a last router is at least the fourth of its town. The model has
that by construction, and I have no measurement of the Internet for it. Our real-router rig has towns of two routers. There a liar with two routed blocks was
measured 15.1 ms too far and credited 61 us too far, because the link cap stands behind the gate.

A side effect that I had not planned for: 4,000 nodes have about 120 gates and 1,000 last routers, so a node sends 1.4 probes a second where it sent 9.5.

## When the panel cannot see
Any colluder can silence a router. [holes.md](holes.md) has the attacks. The choice is what a sender does when a panel finds nothing.

| | Gain | Harm, with a town silenced from the start |
|---|---|---|
| Each sender surveys alone (1e22908) | 47 ms, and 143 ms from one sender | 25 ms. None if the town's first router still answers |
| **No credit, and the panel tries again** (f2f802b) | Nobody is credited over 250 us too much | The whole way, 130 ms. With 40% unproven the venue does not start |

A liar behind the sender's own router can play the sender's whole way out of town, and one surveyor cannot tell. I added two checks for that: other members' ways must
leave by the same exit, and the target's blind addresses must get out of town. A routed block beats both. It still does in venues of under 16, which have no panels.

This was the hardest call. It turns an attack that pays into one that stops a cold start, which is a real loss, and `all` now ends that way. I chose it since a
venue that refuses orders says so, and one that is cheated does not. At 500 nodes the lone surveys had not got the venue started either.

Thought through and not built:
- **Agreeing on the town's first router**, whose address differs by trunk, by having voters confirm each other's addresses. It would survive two silenced routers. The attacker would silence a third.
- **A secret challenge** that empties the sender's own bucket at its second router, at random, so that a forger must guess when to be silent. It leans on Linux's limit, and takes tens of seconds for each peer.

## ECMP at the gate
Each was built and run on 100 `internet` nodes, seeds 1 to 3.

| A peer is credited | Head start p99, ms | `pick-port` gains | Too high, p99.9 | Within 1 ms |
|---|---|---|---|---|
| The quickest branch (469a2aa) | 52, 55, 34 | 1.4 to 1.7 ms | | 65 to 70% |
| **Half its own flow's round trip** (e89cf99) | 45, 50, 33 | 0.7 to 1.0 ms | 160 to 180 us | 85 to 88% |
| Its own branch in full (555415c) | 42, 50, 33 | 991, 66, 48 us | 2.6 ms | |

I expected the quickest branch to be the safe one. It is the worst: honest peers on the slow branch are late, and the liar picks the quick one. The third takes the
reply's branch to be independent of the probe's. The model has that, a real router may hash the quoted flow, and a wrong guess would credit too much. So it lost.

## Wrong guesses
- **That a quorum was the hard part.** What paid was whatever rode along with a vote, and every rule that gave silence the benefit of the doubt. The last of these was
  found by a test and not by an attacker: voters with a silent hop in their own town could be shown a forged exit, and a quarter of a small venue shares one town.
- **That a hop close to the target is safe for every sender.** Voters saw Melbourne as close to Sydney, and senders who came another way credited 6 ms too much. It must also lie inside a town.
- **That hearing ranks in order would steady contested gates.** Where honest voters split between two hops 100 us apart, the ruling depends on who answers first, and twin
  runs show 50 to 90 us of gain. Counting only whole leading ranks ruled on fewer ways, and failed more tests, one by 12.8 ms. It was not committed.
  Moving the final threshold from a fifth to a third, clear of the early one, worked. Any threshold leaves some towns that 15% can tip.
- **That a split panel always yields a gate.** Twelve voters chose one hop and ten the next, and with the colluders' ways missing neither was enough. Falling back to
  the first of the two mended that, and then picked ECMP branch routers, 570 us too far. It now needs nearly all voters to pass that hop.
