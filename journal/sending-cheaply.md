# Sending cheaply

This follows [the timed sender](sender.md). Real figures are from `evencast bench node --clerks 31` on a quiet machine of 32 AMD EPYC cores without AVX-512, and are single runs unless they say otherwise.

## The problem
At b03e568d the busiest publisher among 4,000 took 8.5 cores and 6.4 Gbit/s on seed 1, and 9.2 and 7.2 on seed 2. The aim was 4 and 4. A quiet publisher's sending took 0.20 cores.

## The roofline
| The busiest, at b03e568d | Cores | Gbit/s |
|---|---|---|
| Keys: 4,000 for each of 225 batches a second, at 2.7 us | 2.4 | 0.9 |
| Shards: 620,000 a second | 1.7 | 5.4 |
| Sending threads that spin or wake, 17,000 times a second | 2.7 | |
| Planning | 0.2 | |
| The other threads | 1.45 | |

The 2.7 us are the node's own median, and include the veth and the rig's capture. I took no profile by function here, and split the sending threads' time by that median. **So the keys and the other threads alone take 4 cores.** Only fewer batches lift that, and each millisecond between them is a millisecond of delay at p99, which is at 14 ms of the 15 allowed.

## The bytes
A model of the bodies alone, with the test network's cities and flow, gave 5.74 Gbit/s, of which spares were 2.7. They cost nearly the same for a group of any size.

| In that model, in Gbit/s | Every 4.5 ms | Every 6 ms | 10,000 members, 4.5 ms | And 6 ms |
|---|---|---|---|---|
| As it was | 5.74 | 4.93 | 12.0 | 10.2 |
| A group named by reference | 5.17 | 4.44 | 10.5 | 8.8 |
| And larger shards in the room that frees | 5.53 | 4.71 | 11.3 | 9.4 |
| And groups of 256 | 4.59 | 3.90 | 8.5 | 7.0 |
| Or one set of spares for each city | 4.25 | 3.62 | 7.3 | 6.0 |

I had expected larger shards to save bytes. They cost more, since the number of spares hardly falls with the number of parts.

| Chosen | Why |
|---|---|
| Groups of 256 | A draw from more relays is less even, so they get a few more spares, for the same odds. A relay takes 0.5 ms longer, so their shards go 1 ms sooner. With 384 a guest's lead would not fit in 10 ms |
| The list is Rice-coded, and not named by reference | 256 ids of 4,000 take 176 bytes, where 128 took 257. A reference would save 0.25 Gbit/s more, but a relay that had missed the list would withhold |
| Relays for the farthest cities too | Whole bodies for 4% of the peers spared 2.6 ms of delay. Under the venue-wide hold they spare none |
| Among more than 4,000, batches on a crowded link come farther apart, by the root of the size | That is 7.1 ms among 10,000, where a link has no room for less |

## The threads
- **Shards have a track of their own.** They may leave up to 400 us early, so a thread sends them while it would otherwise spin, and none is called for them. Below 10 Gbit/s they keep to their times, since they could then queue ahead of a key.
- **A thread learns how late its sleeps end.** On a virtual machine that was 21, 28, 35 and 65 us after sleeps of 60, 150, 500 and 3,000 us, with nine in ten within a few us of that for the short ones. A fixed spin of 60 us was too long for those, and helpers spun for 120.
- **A wait is one sleep** while the timer's clock keeps time with the raw one. It was up to three, in case a time daemon was slewing. A slew that begins during a sleep can now make one wave late, by a tenth of that sleep.
- **The second thread** does not look in on a few stragglers of a lone burst.

| The busiest, with everything else changed, for 4 s | Batches a second | Cores | Crowd's span at p50 |
|---|---|---|---|
| Crowds sealed 60 us ahead, twice | 232, 240 | 7.3, 7.0 | 280, 258 us |
| Shards on the copies' track | 217 | 7.7 | 311 us |
| Helpers called by slots of 64 us, not 32. Not kept, since copies wait longer by design | 240 | 6.8 | 273 us |
| Crowds sealed 700 us ahead, as before | 271 | 7.6 | 244 us |

Two things surprised me. The planner spent each saving on more batches, since it aimed for four cores of sending. It now aims for three. And sealing only 60 us ahead took a quiet publisher's crowd from 301 to 462 us, because its threads wake late and its keys are cold.

## Results
These runs, of 6 s, sealed a busy publisher's crowds 120 us ahead. Pairs are p50 / p99.

| | Cores | Gbit/s | Head start from the sender, us | Departure error, us | Added delay, ms |
|---|---|---|---|---|---|
| The busiest on seed 1, before | 8.5 | 6.4 | 215 / 323 | 17 / 115 | 14.7 / 18.9 |
| After | 6.8 | 5.1 | 241 / 483 | 15 / 214 | 15.1 / 20.6 |
| On seed 2, before | 9.2 | 7.2 | 215 / 387 | 18 / 310 | 15.1 / 27.9 |
| After | 6.5 | 5.2 | 226 / 489 | 16 / 379 | 15.0 / 19.9 |
| A quiet publisher's sending threads, before | 0.20 | | 286 / 468 | 27 / 194 | 12.4 / 12.6 |
| After | 0.15 | | 279 / 1,152, of 32 bursts | 23 / 198 | 12.3 / 12.9 |

Before and after ran on two such machines, and not in turn. About 0.2 of the cores saved are other threads' gains.

**The crowd's tail was later, so crowds are sealed 700 us ahead again.** The head start at p90 was 256 to 265 us before, 314 to 367 in five runs with a short lead, and 277 in the one run with 700. That costs each helper a second wake-up, or about 0.6 cores in all by the table above. The final form was not timed, so expect a little over 7 cores.

## What is left
- Neither 4 cores nor 4 Gbit/s is reached. By the model, 4 Gbit/s takes a batch about every 7 ms, and the cores need more.
- A shard could ride in the datagram of an earlier key to its holder, which would spare a third of the datagrams. It would widen crowds on the link.
- A relayed datagram still costs 4.5 us, though no longer on the core's thread.
- The spacing among 10,000 has only a unit test, and I did not time the sending of 100 daemons.
