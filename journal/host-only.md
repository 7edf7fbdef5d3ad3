# What still beat an open venue with only a host

Figures are simulated, on seed 1 unless they name another. "Rehearsed" means the real routers' shapes in virtual time: seeds 1 to 100, with 8 and 20 members, so 200 open venues.

## The problem
Under `host-only`, 1,000 `clean` nodes had a head start of 172 ms, and none was fair after 600 s. The list of holes in the tests did not explain that, because every form on it needs something routed to the colluder.
So each form was played alone, with a lie of 30 ms: all of them on 100 `clean` nodes, and all but the floods and those on posts on 60 `routed` nodes (seed 21).

| Form | Did | Cause |
|---|---|---|
| `flood-victims-echoes`, `queue-behind-silence` | No order was taken after 400 s | Hunts were too slow |
| `slow-anchor`, `slow-border`, on `routed` | Gained 14.6 ms | The colluders made rises common |
| `queue-at-border`, on `routed` | Gained 8.3 ms | A sender checked only its own router's uplink |

## Floods
The misjudged members of the large runs were nearly all `steep`, by about 100 ms. The [rule on slow routers](slow-routers.md) needs the two hops before the anchor, and one of those is the city's backbone router. With that flooded,
the next hop that answers is across the long haul, so every member of the city needed a [hunt](floods.md). A hunt took 400 to 1,600 probes, a voter has about 16 to make, and it sent 40 probes a second.

The yardstick is 300 `clean` nodes under `silence-town+silence-router+rush-panel+false-hints`. It plays the floods that 1,000 nodes are dealt, and `host-only` at 300 nodes does not. Each row adds to the one above.

| Change | Head start at p99 | Early side | All fair after | Most probes a second at a router |
|---|---|---|---|---|
| None | 153 ms | 128 ms | Over 600 s | 1,974 |
| Hunt only the last four hops, at 200 probes a second once one has leaked | 25.6 ms | 0.37 ms | Over 600 s, for one node | 4,572 |
| Hunt from the start. A survey that runs out of time has a gap, and one that a hunt has overtaken casts no vote | 27.7 ms | 0.39 ms | 392 s | 5,092 |
| Find the witnesses of the true anchor. A rise that rests on votes with gaps is not final | 2.9 ms | 0.35 ms | 352 s | 4,800 |

What is left is the last links, which an open venue never credits. The first two rows were measured after 600 s, and the others after 450 s. The two changes of the first step were not measured apart. Together they let 100 nodes under `flood-victims-echoes`, which had taken no order in 600 s, be fair after 294 s.

**The price is the peak of probes**, which more than doubled. The quicker pace is aimed only at a way on which this node has itself had a hunted probe answered, so a false report of a flood still draws 40 a second.

Three faults hid behind the slow pace.

- **Junk surveys starved the rest.** When a whole way is flooded, every candidate address ends at the voter's own first routers, which make one error a second. Surveys waited there until their 120 s ran out, and then voted that nothing
  could be proven. That vote had no gap, so it was final and its voter never hunted.
- **A late survey undid a hunt.** A vote replaces the voter's earlier ones for the same addresses. Once hunts were quick, the junk survey of a neighbouring address often ended afterwards, and took the hunt's vote away. Mending only the first fault made the run worse, for this reason.
- **The tally was dropped too soon.** A panel that ran out of time ruled on a mix of hunted and unhunted votes. The finding looked whole, but its rise came from the unhunted ones, and the later votes had no tally to join.

A wrong guess was to have low ranks hunt first, so that the others need not. In a large venue a voter has one rank on all of its blocks, so that would save nothing, and it was not built.

Holding the floods to the target for harm then showed one more. Nodes said `fair` while half of a panel was still testing a gap, and a member behind it was 7 ms late. They now say `degraded` until the panel has done.

## Slow routers
Rises were credited once a quarter of the members had one, on the ground that most of those must be honest. That was wrong, since colluders can be 15 of those 25.

| Rises are credited from | Rehearsed: fair venues | Late members | `slow-anchor` on `routed` |
|---|---|---|---|
| A quarter | 73 | 480 | 14.6 ms |
| **A third** | 73 | 540 | Closed, as below |
| Half | 69 | 708 | 0.5 to 1.1 ms |
| Never | 45 | 1,096 | Not run |

Never crediting a rise is the only rule that no seat can turn. But where a long haul ends just before most members, it leaves nearly all of them late by their whole distance: seven of eight on the real routers' seed 6, by up to 37 ms.
A colluder then leads by choosing a near seat, with no lie, and the venue does not work at all. A third is the least share at which most of the steep members are surely honest. In three calm `routed` venues of 100, between 2 and 7 honest members
were steep, and colluders now need 18. The losers were values of `COMMON` in `track/steep.rs`, and were not committed.

Two more leaks were in the size of a rise, on 60 `routed` nodes and seeds 21 to 23.

- A witness that answers by a slow ECMP branch hides that much of the rise, and the liar kept 4.9 ms on one publisher's orders. A steep member now loses the widest branch too. That took the mean gain from 1.1 ms to 0.17 ms, and honest steep members pay it as well.
- A sender may lower a rise by its own look. For three senders the witnesses' replies came back through another provider, 37 ms slower, and the whole rise vanished. A witness now counts only if its reply passes fewer routers than the anchor's.
  That took `slow-border` from 14.9 ms on one publisher's orders to 2.3 ms, which is about what ECMP gives any pair there.

## A queue at the border
A listed sender reads from the roster which routers above it have members. A surveyed one must find out, and three ways were weighed.

| Test | Why not |
|---|---|
| Compare the addresses of hops on the way to the member and on the way out | A border behind eight spines has eight addresses, so it takes dozens of errors for each near member |
| The member's gateway is nearer to me than its last link is long | A member whose link has shortened since its survey would hold back a whole city |
| **The hop that its panel met before its gateway is one hop past that gateway from here** | Chosen. It costs one echo, and mostly none |

It found all 20 such senders on seed 21. It also took members without a blind address for tenants, so it is kept to those that have one. The gain went from 8.7, 4.6 and 7.3 ms to 0.2, 0.4 and 1.3 ms on seeds 21 to 23.
The sender treats that link as it does its own, so the members of such a site are late on each other's orders by the link's length, with or without a queue.

## What is still open
- A tenant whose border router is silent, flooded or privately numbered has no blind address, so it is not found. The flooded case was tried, and the sender added no margin.
- The same queue is credited from outside to members that lie too deep in the site for their rise to show it. This is reasoned, and was not run.
- Where over 18% of the members are honest and steep, colluders can still make rises common.
- In 3 of the 200 rehearsed venues a liar with only a host gained 2.9 to 4.1 ms, from one or two senders. The one that was traced had a slow spine on that sender's flow to the blind address, which its panel had not met.
- A sudden queue and a hidden shortening pay until they are seen, as in a listed venue. A run of 2 s lies largely within that time, so they still set the early side under the whole of `host-only`. With 100 nodes a busy sender took 0.24 s
  to see a sudden queue, and 1 s to see quick pulses.
- The whole of `host-only` was not run again at 1,000 nodes for this entry.
