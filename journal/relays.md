# Busy publishers: direct copies, or a body through relays and a timed key

## The problem
A node with a quarter of the flow sends 5,000 orders/s to 4,000 peers. That is about 30 Gbit/s of direct copies on a 25 Gbit/s link. Size
hurts before bandwidth does: one full datagram to each of 1,000 peers in a metro takes 450 us of link time, which is the whole target.

Both routes are in the product, and `sim run --route direct|relayed|auto` forces either. The direct-only design is therefore no lost
commit but the `Direct` policy, from 957cc42 on. The figures that compare them are at the end.

## How the body is coded
My first plan was three whole copies to each group of 64, through three relays. I dropped it on paper. A group fails when all three
withhold: 0.34% at 15% colluding, which sounded fine. But failures are shared. One group is 1.6% of the venue, more than the 1% that the
head start forgives, and there are 62 groups, so about one batch in five would have had a late 99th-percentile peer.

Erasure coding gives far better odds for the same bytes. These are binomial tails, computed and not measured:

| Pieces needed | Shards sent | A group goes short, 15% withholding | With 10% dead as well |
|---|---|---|---|
| 1 | 5 | 7.6e-5 | 7.2e-4 |
| 3 | 9 | 4.6e-5 | 9.0e-4 |
| 12 | 24 | 9.4e-6 | 1.1e-3 |
| 3, as three whole copies | 9 | 3.4e-3 | 1.3e-2 |

It also spreads the relaying: each relay passes on one datagram, not a whole body. The code is over GF(256), since decoding is on the
timed path and `reed-solomon-simd` has a fixed cost of a few hundred microseconds. Rating relays by audit would also have worked, but it needs
state that colluders can slander and that adaptive withholders can game.

## Who is near whom
The publisher knows only its own distance to each peer, and two cities can be equally far. So each peer names its locality: the
member with the lowest lot within 3 ms of it. A lie costs only the liar's own body, since a shard's time follows the relay's estimate.

Two things went wrong.

**Remote sites.** A tenth of the last hops lie 1-3 ms outside their metro, and each became a locality. On the model's true delays, 4,000
nodes, these are the whole bodies that a publisher sends for each batch:

| Design | Localities | Batch of 3 pieces | Of 14 |
|---|---|---|---|
| Groups of 64 (957cc42) | 162 | 515 | 354 |
| Groups of 128 | 162 | 452 | 313 |
| 64, and sites within 3.5 ms are guests of the metro | 81 | 333 | 221 |
| **128, and guests within 3.5 ms** (3cfcd5c) | 81 | 264 | 177 |
| 128, and guests within 10 ms | 69 | 238 | 157 |

A guest's group needs its shards earlier, so reach is paid for in how early relays learn a batch's size. 3.5 ms takes nearly all the gain.

**One round trip is not a measurement.** With guests in, the simulator still showed 5.7 Gbit/s and 1.1% of orders refused at 1,000 nodes.
I first suspected the calendar. Printing the groups showed 278 where the true delays give about 50: localities rested on each pair's
handshake, timed in the storm of a cold start. Nodes now time again the few peers that could change their locality, and announce it only when three reviews
agree (ee9a2ee). The same run then gave 2.6 Gbit/s and no refusals, and added delay at p99 fell from 9.2 to 7.8 ms.

## What attacks found
- Empty shards, 90 to a datagram, were each charged 288 bytes of the shelf that holds bodies. 2 Gbit/s from one colluder could flush every
  honest body before its key came. Shards now have a least size, so the shelf cannot be filled faster than the link.
- Anyone could ask for a bypass and get whole bodies. Bypasses now share a quarter of the wire by lot, and stay in their groups too.
- A relay that had the key early could seal false shards. The body's name is now a hash of the batch under the key.
- Still open: a peer that names a locality of its own gets whole bodies, as an honest remote peer must. That costs the publisher
  bandwidth, and in a burst refusals, but makes nobody late.

## Small cities
The odds above take 15% of each group to withhold. That holds for the venue and not for a city: at 1,000 nodes one had six hosts, three of them withholding, by chance alone. Its honest hosts read
8-10 ms late, and up to 43 ms in a run with a burst. They did ask for a bypass, but it takes three misses and a round trip to the publisher.

| Option | Verdict |
|---|---|
| Whole bodies to every group of up to 24 | Safe, but about 290 of the 1,000 nodes are in cities that small. It would nearly double the busiest node's bandwidth. Not built. |
| Relays from another city | The shards would leave tens of milliseconds early, and show a batch's size by as much. The farthest cities have nobody on their way. Not built. |
| A quicker bypass | The first round trip is lost whatever the trigger. |
| **More shards for a small group, so that any third of it is enough** (73a1e79) | Certain, not likely, and with no state. |

Simulated, `--nodes 1000 --rate 20000 --attack withhold --estimator direct-ping`:

| | Harm | Busiest node | With `short-burst`: the latest honest peer | Busiest node |
|---|---|---|---|---|
| Before | 9.9 ms | 2.96 Gbit/s | 43 ms | 4.80 Gbit/s |
| After | 13 us | 3.09 Gbit/s | 13 us | 5.20 Gbit/s |

Members of small groups pay too: at 500 nodes the ordinary node receives 61 Mbit/s, where it had 50. A longer Reed-Solomon code begins with the shorter one, so older nodes still read it.

**A city that is all colluders but one** cannot be coded for: the publisher does not know which is the one. Only the bypass helps, and writing the attack showed two holes in it. It
was prompted by missing 5% of bodies, so colluders could withhold fewer for ever. And it lapsed each minute. A peer now adds up how long its batches waited, and renews a bypass that
this prompts for half an hour. In the protocol's own test network, with six colluders round one peer that repair nothing, the nearest honest peer 30 ms away, and 250 batches a second for 160 s:

| Bodies withheld | Mean lateness before | After | Last late batch |
|---|---|---|---|
| All | 1.8 ms | 0.69 ms | at 0.6 s |
| One in 40 | 9.3 ms | 0.48 ms | at 0.5 s |
| One in 200 | 1.1 ms | 27 us | at 6.5 s |
| One in 2,000 | 196 us | 24 us | at 6.7 s |

All that is left is one spell, while the publisher has yet to hear and repair works its way past the colluders. They can have it again each half hour, which averages about 60 us. Over a short run it is above
the target. Bypasses also still share a quarter of the wire, so in a burst colluders who ask for them can crowd out an honest peer. I did not measure that.

My first version never counted a publisher's very first key, to spare a node that has just started. The peer whose every body was withheld then never had a whole chain to count from.

## Direct against relayed
Simulated, 1,000 nodes, 20,000 orders/s of uneven flow, 8 sending threads, under `withhold`:

| Route | Head start, p99 | Refused | The busiest node sends |
|---|---|---|---|
| Direct only | 1.5 ms | 1.3% | 8.7 Gbit/s |
| The node picks | 259 us | 0 | 2.9 Gbit/s |

docs/simulator.md has the rest. Relaying is not free: it adds 3 ms of delay, shows a batch's size that much early, and depends on other nodes' CPU.
In the lab at 200 nodes, relays that were 3 ms behind stalled the busiest stream for up to 100 ms, to save 100 us of smear. So a small
venue relays much less readily.

## Crowded cities: spares, and a bypass that stays
The section on small cities left groups of over 24 on the assumption that 15% of them withhold. A workload with 90 colluders and 40 honest members in
Sao Paulo (9% of 1,000 nodes) broke it: a head start of 491 ms at p99, and 99.8 ms of harm. The bypass did not settle, because it shared a quarter of the wire
by lot with every colluder who asked. The same assumption fails with no attack when a third of a metro loses power. For a batch of 3 pieces, 9 shards and
57% of relays serving, a group goes short 4% of the time (computed).

**What pushing alone can do.** Nobody knows which third of a group is honest, so a body survives only if about `3k + 7 sqrt(k) + 8` shards enter the city: 29 where there
were 9. That bound is on the publisher. It need not fall on receivers, but any scheme that only pushes puts it there too: each would take 29 datagrams for a batch of three.

| Option | Verdict |
|---|---|
| Push enough for any third, everywhere | Stateless, but 3.2 times the datagrams at every receiver, always. Not built. |
| Pick relays by their record | Colluders serve until they strike, so it fails "at once". Not built. |
| Relays from the whole venue, where 85% are honest | The far cities have nobody on their way, so it adds tens of milliseconds. Not built. |
| Holders release spares when they themselves run short | A false shard cannot be told from a true one before the key, and colluders can feed the holders and starve one victim. It needs a signature or hashes in each shard. Not built. |
| **Holders keep spares, and give them to whoever asks for the next 5 s** | One mechanism for silence, false shards, chosen victims and deaths. A spare is sealed, so asking gains nothing and needs no embargo. The first short body costs one round trip inside the city. |

**The bypass.** A receiver keeps one debt for each publisher: the time that it has waited for bodies, 250 us for each body that needed a spare, and 1 ms for each request,
less 50 us a body. At 15 ms it asks for a bypass. So relays can keep up at most 50 us of harm, and a group that lives on its spares is left before it fails. A bypassed peer leaves its
group for good. There is no share of the wire to compete for: a locality of one's own already gave whole bodies, so the cap never bounded colluders, only their victims. What is left is a cap
of 30% of the venue, the latest to ask first, for a mishap that makes everyone ask. Colluders and all whom they can starve are under a quarter.

Simulated, `--estimator direct-ping`, one seed:

| | Head start, p99 | Harm | Busiest node, Mbit/s |
|---|---|---|---|
| The Sao Paulo workload, `withhold`, at fd5f396 | 491 ms | 99.8 ms | 2,690 |
| The same at 61ccbd0 | 262 us | 32 us | 2,685 |

**Wrong guesses.**
- That row flatters. Every withholder then asked for a bypass, which now took it out of its group, so the attack had disarmed itself. Half of them now stay, and `crowd-city` keeps all of its own in.
- The forms that strike in fits did nothing at first, and I nearly believed it. They kept time by each node's monotonic clock, which the simulator starts at random, so they never struck together.
- I checked for an overdue body only when the next key came, to save a timer. With nine tenths withholding the busy publishers were fair again in 1 s, but quiet ones each cost 19 ms once more. It has a timer now.
- I wanted one failure to end relaying for all publishers at once. But a publisher can fake a failure, so one colluder could have put every honest publisher's whole audience on bypass. Each publisher is judged alone, and one that first sends a large batch later costs its victims one more spell.

**What `crowd-city` then found**, at 300 simulated nodes with every batch relayed and two thirds of a city withholding.
- One lost copy took 1.4 s to repair, which was 10 ms of harm. Hedged fetches went to the seven nearest peers, and colluders choose their seats. Hedges are now drawn from the nearest 32, then 128, then 512. The same seed then gave 42 us of harm, though its slowest repair was still 464 ms.
- On another seed a city's nine honest members were all at an outlying site. Guests did not relay, so none of its relays served: 44 ms of harm over 2 s, until the bypass. Guests now hold spares too.
- A burst of 90,000 one-order batches a second swamps every node, and relays with them. That made 3,236 peers ask for a bypass that would have outlasted it. A node that has a backlog now judges no relay, and holds back repair.

**Leaving sooner.** At 1,000 nodes and 20,000 orders/s, two thirds withholding still gave 2.1 ms at p99 a second after the strike, in each of a busy publisher's bursts. I suspected the rule that drops spares on a full
wire, but dealing them always changed not one figure. Charging 1 ms for a body that needs a spare, where it was 250 us, gave 274 us, for 5.6% more from the busiest node. My reading, which I did not trace: each victim
that is bypassed leaves its group, so those that stay are under a third of it, and the slower they all leave the longer that lasts. The first short body of each publisher still costs a round trip inside the city.
Pushing every spare for the first bodies after a pause would mend that, but would triple every receiver's datagrams at the start of each burst, in every venue. Not built.

**Bypassed peers stay relays.** With the simulator's new costs, the Sao Paulo workload gave 13.7 ms of harm at 18cdac4, where it had given 27 us. Only a handful of peers were late, for about a round trip to the publisher:
the last to leave their group, as I had guessed above. So the 27 us had been luck. A bypassed peer now stays a holder, and passes on all its shards unasked. The same run gave 26 us of harm and 197 us at p99.
It did not mend `crowd-city:form=0`, whose first second went from 44 ms to 61 ms at p99 on seed 1, after 1.5 ms under the old costs. I have not traced that. One seed says little here: nine tenths withholding
gave 0.27 ms, 142 ms and 2 s in the next second, on three runs before this change.
