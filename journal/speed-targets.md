# Speed against its targets, with the tape

The aim was a trader who has each order 30 us after the wire, on a third of a core. **No work was done towards it.** Speed was to wait until every known loss and wrong answer had been fixed, and [some are still open](../docs/known-issues.md).
This entry has what the next attempt should start from: the floor, the gap, and where the time goes. [Earlier attempts](speed.md) have their own entry.

## The roofline for today's wire

This is computed, from unit costs that were measured earlier on Zen 5: 0.74 us to read a datagram, 0.27 to open it, 0.45 to hash 200 bytes, 8.85 to check a signature, and 10 for each side of a wake-up.
The tape left the timed path as it was. In like runs of `evencast bench node`, 8dbe794 received 205,623 datagrams and 106.4 MB, and 891fc32b received 200,969 and 106.0 MB. So the old floor stands, and the tape adds to it.

| Cores, among 4,000 members at 20,000 orders/s | Each second | Uneven flow | Even flow |
|---|---|---|---|
| The stream, as in 8dbe794 | 9,330 or 19,970 batches | 0.20 | 0.28 |
| Certificates | 20 blocks of 21 signatures | 0.004 | 0.004 |
| Matching each batch to its block | One hash of each | 0.004 | 0.009 |
| **A member** | | **0.21** | **0.29** |
| Notices | A datagram for each batch, and at most one signature | 0.09 | 0.20 |
| Reports and two rounds of votes | 1,800 signed notes | 0.02 | 0.02 |
| **One of 31 clerks** | | **0.32** | **0.51** |

The floor of the hand-over is unchanged, at 20 / 87 us (p50 / p99) if node and client both spin, and 92 us at p50 if both sleep. Nothing of the tape need come before it.
The busiest publisher adds 31 notices to the 4,000 keys of each batch, which is under 1%, so its floors stay 2.5 cores, 3.4 Gbit/s and a burst of 107 us.

## What the tape cost

These are single runs of 8dbe794 and 891fc32b in turn, on a Zen 3 with 32 cores. Each cell has the old figure and then the new.

| Hand-over at 2,000 orders/s, p50 / p99, us | 100 to 250 bytes | 4,096 bytes |
|---|---|---|
| Rust | 209 / 401; 208 / 536 | 272 / 735; 380 / 1,345 |
| WebSocket | 201 / 405; 258 / 835 | 327 / 799; 451 / 1,722 |
| Python | 254 / 564; 339 / 817 | 384 / 876; 543 / 2,079 |
| `evencast subscribe` | 401 / 781; 455 / 1,027 | 479 / 1,318; 676 / 1,975 |

| Daemons, and orders/s | Head start, p99 | Hand-over, p99 | Refused | Orders for a core-second |
|---|---|---|---|---|
| 100 at 1,000, while the cores waited 234 s for their host | 16; 27 ms | 18; 47 ms | None | 7,971; 5,321 |
| 100 at 4,000, while they waited 78 s | 885; 45 ms | 671; 275 ms | None; 2.6% | 20,331; 15,574 |
| 48 at 20,000 | 7.6; 8.1 s | 285; 233 ms | 11%; 18% | 30,220; 19,788 |

1ba8039 had the luck of a quiet host, and gave 1.4 ms, 8.7 ms and 8,654 for the first row.

## Where the time goes

- **In a small venue it goes to the clerks.** Among 32 daemons at 200 orders/s, 31 of them clerks, the clerks' threads had about 46% of the daemons' samples, the core threads 33% and the tape's 7%.
  A clerk's profile is flat: signatures, allocation and waking. Its votes cost the same at any rate of orders, and a lab puts all 31 on one machine.
- **An ordinary node's core thread is as flat as before.** Sleeping and waking are a sixth of it, signatures about an eighth, and no other function of the running node has 3%. It went from 0.47 to 0.55 cores on Zen 5, and no one function explains that.
- **48 daemons at 20,000 orders/s cannot fit on 32 cores** while a core-second hands over 20,000 orders. That takes 48 cores before the lab has any.

## The benchmark had stopped measuring the tape

The first profile showed 0.12 cores in the tape's thread, mostly in `Cut::to_inherit`, which hashes the last batch of every chain that has not begun on the tape. I first took that for the product's cost.
It was the benchmark's fault. Its played peers never offered their first batches to the clerk, so none of their orders was ever taped, and nothing checked that.

My first mend sent each offer together with its timed copy, and 7% of the orders still missed the tape, probably because a clerk takes a batch that is already in its log for history from before the tape.
The peers now do as real ones do: they offer the first batch to the clerk alone, and wait. The benchmark fails if any order is not on the tape.

Its node is the only clerk, since played peers cannot sign blocks. So it does a clerk's desk work, which is reported apart, but gets no notices and no votes. An ordinary member costs less than it, and a real clerk more.

## Each target

These are of 6d1d809b with the mended benchmark, on seeds 7411 to 7413. A lone figure is one run. **Every target is missed.** [bench/measured](../bench/measured) has the runs.

| | Target | Measured |
|---|---|---|
| An ordinary node's cores | 0.35 | 1.24-1.33, of which the clerk has 0.19. 8dbe794, in turn: 1.00-1.03 |
| The same in an even flow | 0.5 | 1.68 |
| Hand-over to a client that sleeps, p50 / p99 | 120 / 400 us | 197-232 / 1,392-1,528. 8dbe794: 178-199 / 960-1,161 |
| To one that spins | 30 / 150 us | 129-176 / 402-576, and that among only three nodes at 2,000 orders/s |
| The busiest publisher's cores; its link | 4; 4 Gbit/s | 8.4-9.0; 5.9-6.9 |
| Its burst; its hand-over at p99 | 150; 500 us | 231-249; 2,693-2,990 |
| 100 daemons at 4,000 orders/s, and 48 at 20,000: head start | 1.5 ms | 45 ms and 8.1 s, at 891fc32b as above |
| Orders for a core-second, over gossipsub's, at 200 orders/s | 4 times | 1.0 times |
| Python's `submit`, orders/s | 50,000 | 4,817-5,202 |
| One publisher at 100,000 orders/s | | Not run |
