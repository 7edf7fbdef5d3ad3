# Spending the probe budget

## The problem
A router may get 100 probes a second from the whole venue, in every second. Senders share no clock, so their probes arrive at random, and
the mean has to stay near 55. At 4,000 senders that is one probe each in 73 s, yet a busy sender must notice a route change within a second.

## Equal shares, or shares by flow
Simulated: `evencast sim run --nodes 1000 --rate 100 --scenario route-change --step-us 2000 --no-twin`, seed 1. Four changes of 26 ms, 10 s apart.

| | Equal shares, no alarms (53b9cf8) | 39/s equally, 10/s by flow, and alarms |
|---|---|---|
| Busy senders tell their traders | 5.2 s once, and not within 10 s three times | 0.15 to 0.7 s |
| Busy senders are right again | 5.2 s, 10.2 s, and twice not at all before the next change | 0.5 to 0.75 s |
| Head start over the run, p90 | 13.1 ms | 202 us |
| Head start, p99 | 13.2 ms | 13.1 ms |
| Busiest second at a router | 85 | 78 |
| Busiest second at a node | 128 | 488 |

Shares by flow won. The p99 does not move, because it belongs to idle senders, which wait for their sweep either way.

## One sweep, not a timer for each router
Routers lie at random places on a circle, and a hand sweeps it. A change of share changes the hand's speed and moves no timer. An alarm brings a
probe forward to a random time within a span that shrinks with the sender's share, so that 4,000 senders who hear the same false alarm do not probe at once.

## Panels take turns
All members surveying at once would waste the ranks that a quorum turns out not to need. Ranks go one after another, and skip what is decided.

| Venue | Turn for one rank | All fair after | Busiest second at a router |
|---|---|---|---|
| 32 to 60 nodes | 0.3 to 0.5 s | 12 to 27 s | 128 to 242 |
| 32 to 60 nodes | 0.9 s | 17 to 31 s | 59 to 107 |
| 32 to 60 nodes, with the exact quorum for their size (chosen) | 0.6 to 0.8 s | 13 to 20 s | 76 to 126 |
| 20 to 31 nodes, each surveying alone | | 23 to 46 s | 102 to 230 |

The aim was 10 s for 100 nodes, and it is missed. A last router with five subnets must answer about 300 probes for its panels before any sender times it,
and Linux gives each prober one error a second. A small venue can have a quick start or a strict limit, and I gave up a little of both.

## Tracing 1,900 blocks through one city
With [gates](gates.md), every trace passes the voter's own town and the target's, and a quarter of each is Frankfurt. Its backbone router sets the pace of a cold start.
Simulated, 4,000 `clean` nodes:

| Between two traces in the venue | Senders of 80% of the flow fair after | Busiest second at a router |
|---|---|---|
| 15 ms, each panel at its place on the ring (1e22908) | 317 to 360 s | 103 to 119 |
| 15 ms, each block's turn set by the work before it | 319 to 360 s | 96 to 124 |
| 19 ms (74b42a9) | 378 to 473 s | 86 to 115 |
| **21 ms, and slower last rounds** (a309da5) | 439 to 536 s | 79 to 99, and once 107 |

The aims were 300 s and 100, and no pace meets both. I kept the one that protects other people's routers. Evening out the panels' work did less than I expected: the bursts
come from which voters and targets are in Frankfurt, and nobody knows that beforehand. The peaks that were left at 19 ms were not there at all. They were the last two rounds, all at the gate of
one town on which voters disagreed.

About one node in a hundred used to wait 1,400 s longer. I blamed lost notes, which was half of it. A node asks at most 256 members at a time for missing votes, and asked
in order of address, so 1,700 blocks that were not due yet crowded out the few whose time was running out. A second fault hid it: a sweep whose speed changed each second never counted its laps.

## Wrong guesses
- I took a node's share to be its demand over the flow that it sees. When orders are offered and not yet sent, every node sees only its own and
  claims it all: 279 probes a second at one router. A node now claims a share only after it has seen the venue's orders arrive.
- Using a finding as soon as its gateway was agreed, before its router was, gave one router several places in the sweep, and doubled its load.
- The first sweep sends pairs of probes, to learn whether ECMP matters. I spread that cost over the sweep, but all nodes begin together, so it came at once.
- I forgot that replies pick an ECMP branch too. With a full quote, a reply's checksum does not depend on the ports, so 7% of estimates in clouds stayed
  too high however many ports were tried. Probes now vary their length.
- So that a venue's sole publisher could get its share, I let an alarm count as a sign that orders were flowing. Colluders can send alarms: 328 probes a
  second at one router. Now only arrivals count, and a sole publisher is treated as idle.
