# 202.3: A continent that returns falls further behind (open, no test in CI)

A model found it in [the run of 1,000 real daemons](../a-thousand-after-the-stalls.md), at 7a1e0716. `bench/lab/large.py full` shows it, in the status that it keeps of each node.

**How it shows.** 132 nodes were cut off for 10 s, and missed about 150,000 orders. Their copy of the tape was 11 s behind at the heal, and 23 s behind 18 s later, at the median of those on steady machines. It caught up only when the flow had ended. Most of them refused their traders' orders at times, and showed late orders of the chains that still had holes. The three nodes that had lost power were still catching up 20 s after their return.

One node fetched 4,000 missed orders a second at first, 16,000 at its best, and 2,000 to 6,000 in the last 10 s. It also fetched 2 to 8 MB/s of whole blocks, which hold the same batches again. Most of those machines were 8 to 25% idle. The work itself is about 2.6 s of one core.

**One cause, now mended.** A node allowed 1 MiB of answers in flight, and charged each chain a slice of 64 KiB, whatever its hole held. From sources 250 ms away that is 64 chains a second, and 850 had holes. Real cores in virtual time showed just that rate. A node that is not behind may now also ask at the pace at which it takes answers in, which is 10 MB/s by the holes' likely sizes. Distance then no longer sets the rate. A window that grew with the round trip would do the same, but all its answers would come at once, and overflow the socket.

| In virtual time, to the next half second | Before | After |
|---|---|---|
| 15 of 150 nodes return from afar, and lack 36 KB of each of 135 chains: seconds until the last has all | 3.5 | 2.0 |
| The chains that the typical one still lacks after 1 s | 100 | 50 |

`a_far_node_that_lacks_a_little_of_many_chains_fetches_them_together` lacked 32 of 80 chains without the fix.

**What may be left.** None of this is proved.

- The window explains the real node's best rate, but not why that fell.
- No block can be filled until every chain in it has come. So the tape stands still until the last chains are fetched, and the replica asks for whole blocks meanwhile. The simulator has no replicas, so it cannot show that. To ask for none while the stream replays would need a bound, since a member can cause replays.
- Neighbours share nothing. They all fetch the chains in the same order, and each from afar. In the first half second each also sends about 19 fetches for a chain, mostly to neighbours that lack it too.

**That fix did not cure it.** Among 256 real daemons with the fix, the tape at 46 returning nodes fell behind just as far. They lacked only about 170 chains, so the window can hardly have been their limit, and I had mended the cause that I could reproduce. Two that I read were on machines 7 and 12% idle. They fetched 12,000 to 17,000 missed orders a second at first, and ever fewer, with few fetches, so the last chains came slowly from their sources. A source that gets 10,000 batches a second serves with a fortieth of its thread, which I would try next. They also got 700 to 4,600 batches a second twice, and up to 7 MB/s of whole blocks. Once one had its orders, its tape gained about 3 s in each second.

A second reader, a model, found that the pace let colluders' open holes lengthen honest repairs' patience. What a round counts as ahead of it is now capped at the window again, and the pace stops at 8 MiB in flight. That has no test of its own.

## A third cause: neighbours fetch through each other

I next guessed that all returning nodes ask the same busy publishers. In virtual time, asking a random peer before the publisher changed nothing: 0.9 to 1.3 s against 1.0 to 1.4, on nine runs. Nor did keeping the window after an empty answer. What that test showed was that the returning nodes pass nearly everything on to each other.

A node asks its two feeders first, and stays with a source that helps. In a continent that returns, a feeder is always a little ahead on some chains. It serves with a fortieth of its thread, which is about 11,000 batches a second by the costs that it charges. The real nodes replayed 10,000 to 17,000 orders a second, while most of the venue served hardly any.

**The fix.** A source whose answer to a catch-up is overdue goes last, for all chains, for the next half second. Live repairs take no notice of that. A near source that keeps up is still used alone.

| Seconds until the last returning node has all | Before | After |
|---|---|---|
| `a_node_whose_neighbours_are_too_busy_catches_up_from_afar`, in virtual time | 2.6 | 0.4 |
| 100 simulated nodes at 20,000 orders/s, of which two cities return after 10 s. One seed | 7.2 | 5.8 |
| The same, with both of the guesses above too | | 5.7 |

The replica also no longer [fetches whole blocks](202.2-an-unseen-fork-makes-members-fetch-whole-blocks.md) for what a brief disputes, and its entries keep to [the link's allowance](../one-allowance-of-the-link.md). The bug stays open until real daemons have shown a continent gain on the flow.

The few other nodes that were 30 to 40 s behind in the run of 256 were the four on one machine, which lost 49% of its time to its host and was 1% idle. A fifth never heard any peer, and I did not find why.
