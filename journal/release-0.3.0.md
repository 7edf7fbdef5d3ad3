# The figures of 0.3.0, and what they miss

The code froze at 0084476, and that release's figures are all of that commit. `bench/figures.py write --commit 0084476` writes the page from `bench/results.tar.xz`, both as of 891fc32b.
The set ran on one machine in 45 minutes. Six of its 161 jobs were left out for want of time, the 128 daemons and the hostile members, and the open venues on real routers ended after 10.

## What changed, and what is still missed

| Figure | At f05a0a4 | At 0084476 | Cause, as far as it is known |
|---|---|---|---|
| 4,000 nodes under `all` | 173 ms | 80, 80 and 56 ms, over a floor of 60 | [Ballots](ballots.md) closed four hidden addresses. Three forms still pay. One of those can win 143 ms in a small venue, so the fall is partly this venue's luck |
| The same without `queue-at-sender` and `hide-address` | 0.50, 3.3 and 0.52 ms | 0.52, 3.3 and 0.54 ms, with five more forms played | No sampled sender credits a moved address. About one in 85 still credits a **lost anchor**, which is the likely cause of the 3.3 ms and of 15 to 50 ms at p99.9. Why it misses the auditors' word was not traced |
| Most probes a second at a router | 43,000 | 24,000 | Audits through floods. The aim is 100 |
| Two floats on real routers, after 20 s | 42 and 15 ms | No gain | Ballots |
| Listed venues on real routers that are unfair | 14 of 64 | **21 of 64**, on fresh seeds | The job had four cores beside the simulations, and the rig fell behind in 17, on up to 92% of its frames. A liar gained 72 ms in one. None was run again, so the product is not cleared |
| Capacity against 44c44f3 | 192 against 203 | 234 against 214, at fe84ede | [Rations had set it](capacity.md) |
| Recovery within 5 s | 2 of 9 missed | **3 of 9 missed** | Two are one seed's, whose search found 699 orders/s against 311 and 341, and which was only 34 to 51% timely before any trouble |
| Honest orders refused beside slow members and stuffers | None | **594 and 730**, on that seed alone | The same venue was probably over its real capacity. That was not confirmed |
| 100 real daemons, head start at p99 | Up to 3.0 ms | **34, 4.1 and 22 ms** | The lab's own lateness was 2.9, 0.08 and 0.8 ms in those rounds. See below |

The 100 daemons were then run in turn with a build from before these changes, on the same machine. The old build gave 3.7, 2.8 and 2.1 ms, and the new one 10.2, 4.0 and 1.4 ms. The host took 10 to 14 s of CPU from each of the first four runs,
and under 2 s from the last two, and the last simulations overlapped the first pair. So the 22 and 34 ms did not come back, and the quiet pair favours the new build. It was worse in both noisy pairs, so a weakness on a stalling host is not ruled out.

## The second freeze, at f05a0a4

That set took about an hour on eleven machines, and its page is in the history of docs/figures.md. The rest of this entry is about it, and the first freeze.

## Its misses that mattered most

| Miss | Cause, as far as it is known | Next |
|---|---|---|
| 173 ms under `all` at 4,000 nodes | [A hidden address](attacking-0.3.md) wins its whole lie, and queues beside publishers put the floor at 60 ms. Without those two attacks the seeds give 0.50, 3.3 and 0.52 ms, and all three count | A provider's word that it routes no address out of a subnet. Posts cap it |
| The 3.3 ms, and 50 ms at p99.9 on every seed | Probably a few senders still credit a moved subnet or address after 300 s, as on earlier builds. It was not traced on the final code | |
| 43,000 probes a second at a router, and not all nodes fair after 300 s | [Audits through floods](auditors.md). Nodes are `degraded` while they look, or while a moved subnet contradicts its anchor | |
| A move that differs only at the last router keeps 0.8 ms on one publisher's orders once it is seen | Not traced. It is new with the rule that such a move costs only the last link | |
| Open venues lose to `host-only` | [Slow routers](slow-routers.md) where long links are common, a queue at a border router, and floods that make members late | List the sites |
| 14 of 64 listed venues on real routers are unfair, where 22 were on other seeds | Linux answers one sender by one branch. In four of the 14 the rig fell behind | |
| After a spike, one seed of three was only 69% as timely as before, and after a partition one was 94.7% | Not traced. That first seed's machine had found a capacity of 277 orders/s, against 157 and 169, and was 77 to 90% timely before any trouble | |
| The capacity is not shown to reach that of 44c44f3 | See below | [Release a burst by its sync](overload-on-one-core.md) |
| The ordinary node's hand-over was 0.7, 4.6 and 4.2 ms at p99, and the busiest's 4.4, 8.8 and 6.8 ms | [The core thread fills in bursts](filled-core-thread.md). These rounds are worse than those on other machines, and no old build ran beside them | Split receiving by publisher |
| 100 daemons do 2,700 orders a core-second, where the first page had 3,500 | Gossipsub fell too, from 1,400 to 1,250, so a part is the machine. The ratio fell from 2.5 to 2.1 | |
| A firm that hosts posts leads by up to 102 ms under `all` | [An outward queue's depth is unavoidable](posts-under-attack.md). The part beyond 45 ms comes with `queue-at-border`, and is not traced | |

## Capacity, old against new

Fifty daemons shared one core, and the load rose by 7% every 3 s. The capacity is the most orders a second that were shown at a median age under 100 ms, with under 5% refused. Each cell is the mean of four such venues, which ran side by side on an otherwise idle machine of 32 cores.

| Round | 1 | 2 | 3 | 4 | Median |
|---|---|---|---|---|---|
| 44c44f3 | 207 | 204 | 181 | 203 | 203 |
| f05a0a4 | 201 | 157 | 196 | 188 | 192 |

The new median is 6% lower, and lies inside the old build's range.

## Floods of lending on an idle machine

Eighty real daemons with five fleets of four posts ran six times with twelve flooding colluders, and six times without. No order was lost. Only one pair can be compared: both split 282 batches, 14 copies came by repair against 5, and the median head start was 1.0 ms against 0.4, with the lab 1.6 ms late at p99.

In nine of the twelve runs, flooded or not, no batch was split and the head start was 143 ms. In the four of those whose nodes I asked, each said that its clock had moved over 100 ms ahead, in exact steps of 500 us, and the lab counted no honest node as ready. That is what a host does when its wall clock is stepped,
and these were newly started VMs, so I take it that theirs was. I did not watch the clock itself. It shows the price of the rule that an owner which stands in for its posts credits only 1 ms.

## `degraded` after faults

[The independent check](promises-check-0.3.md) found 12 of 27 nodes `degraded` at the end of its runs, on a crowded machine. I then asked every node for its reasons each 13 s, through the second half of one more run of two minutes on an idle one. The only reason was that routes had just changed. Up to three nodes gave it at a time, and in four of the eight samples none did.
So that flag clears. It does not show why the first runs had so many.

## Two tests that failed after the freeze

Both had passed an hour earlier, and failed while simulations filled the machine.

- `doctor` said that no router past the second is heard, which was false. It competes with the running node for a router's one error a second, and by the code it had only four rounds in which to win one. It now has ten. This is the only change to the product since f05a0a4, and no figure runs that command.
- On real routers, a liar below a slow anchor gained its whole 15 ms once, with the rig behind on 3% of its frames. The same trick gained at most 37 us in the three runs of the figures. The cause was that [a short cut cost senders their anchors](cuts.md). That is mended, and the test is unchanged.

## The first freeze, at 56d1be2

The first set of figures was taken a day earlier. Three faults were mended after it: 3c3169d, [the notice of a cut](cut-off.md), and [the order of an audit's hops](moved-addresses.md).

### Old against new

These ran in turn on one machine of 32 cores, whose host was not wholly quiet. Each cell gives the rounds in order.

| | 44c44f3 | 56d1be2 |
|---|---|---|
| Ordinary node, hand-over at p99 | 2.7, 3.4, 5.2 ms | 2.2, 5.8, 4.3 ms |
| Ordinary node, cores | 0.87, 0.96, 0.97 | 0.94, 0.98, 0.96 |
| Busiest node, hand-over at p99 | 2.3, 3.7, 2.2 ms | **9.3, 5.8, 5.6 ms** |
| Busiest node, added delay at p99 | 13.9, 12.8, 12.6 ms | 12.5, 49.5, 11.5 ms |
| Busiest node, cores | 7.9, 7.8, 7.7 | **8.7, 8.1, 8.4** |
| 100 daemons, head start at p99 | 1.5, 2.8, 1.1 ms | 3.2, 2.2, 2.3 ms |
| 100 daemons, orders a core-second | 3,982, 3,782, 4,241 | 3,507, 3,748, 3,784 |
| 128 daemons, head start at p99 (none counts) | 2.9, 7.2, 3.6 ms | 3.3, 21.5 ms |

Nothing got faster, and the rows in bold are worse in every round. The extra cores are probably the quicker relief of a stalled sending thread. The hand-over is not traced.

### Its misses

| Miss | Cause, as far as it is known | Next |
|---|---|---|
| 184 ms under `all` at 4,000 nodes | [Moved addresses](moved-addresses.md) are not found through floods in ten minutes. Queues beside publishers also put the floor at 30 to 60 ms | Measure the eager pace of 8911b10, and cap by posts |
| Up to 60,000 probes a second at a router | The same audits. The budget of 100 is missed with no attack too, at 134 | Share findings, so that fewer senders must look |
| 4,000 real daemons collapsed at 1,000 orders/s | [Slow senders probably switched to relays](machines.md), which multiplied the load. This is read from the code and not tested | Keep a sender on whole copies when its cost rises only because its host is starved |
| Real daemons on one core recover slowly from a pause or a partition | Not traced | |
| An open venue loses to `host-only` | No probe tells a slow router from a long link | List the sites |
| 9 of 64 listed venues on real routers are unfair, and 22 with unequal ECMP | Linux answers one sender by one branch. Silent hops and slow second hops account for some of the rest | |
| `hide-shortening` gains 2.9 ms on average and 50 ms from one sender. On `internet` it harms by 32 ms | The gain is a lost anchor that has not been found yet. The harm is not traced. It may be the anchors that now stay as caps after a false finding | |
| Replaying 328,000 orders across many replaced keys kept the API thread busy for five minutes | Found by [the independent check](promises-check-0.3.md). Probably `crates/api/src/holders.rs`, unproven | |
| The demo's three naive columns are inflated on a busy machine: 565 ms at the median for `none`, against 187 ms when it is quiet and 150 ms in 0.2.0 | They run without cores of their own, so they include the lab's lateness. One run each | Show them less that lateness |
| The clients' job also ran on 8 cores, where 50 subscribers at 100,000 orders/s took 20 to 700 times the forwarder's hand-over | The job is sized for 32 cores, and the page has that run. Its forwarder was two to four times slower than in 0.2.0's run, so the ratios of the two pages cannot be compared | |
