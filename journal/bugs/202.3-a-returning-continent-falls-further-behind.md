# 202.3: A continent that returns falls further behind (open, no test in CI)

A model found it in [the run of 1,000 real daemons](../a-thousand-after-the-stalls.md), at 7a1e0716. `bench/lab/large.py full` shows it, in the status that it keeps of each node.

**How it shows.** 132 nodes were cut off for 10 s, and missed about 150,000 orders. Their copy of the tape was 11 s behind at the heal, and 23 s behind 18 s later, at the median of those on steady machines. It caught up only when the flow had ended. Most of them refused their traders' orders at times, and showed late orders of the chains that still had holes. The three nodes that had lost power were still catching up 20 s after their return.

One node fetched 4,000 missed orders a second at first, 16,000 at its best, and 2,000 to 6,000 in the last 10 s. It also fetched 2 to 8 MB/s of whole blocks, which hold the same batches again. Most of those machines were 8 to 25% idle. The work itself is about 2.6 s of one core.

**Causes.** None is proved.

- A node allows 1 MiB of answers in flight, and charges each chain a slice of 64 KiB whatever its hole holds. From sources 200 ms away that is 80 chains a second, and 850 had holes. This would explain the best rate, but not why it fell.
- No block can be filled until every chain in it has come, so the tape stands still until the last chains are fetched, and the replica asks for whole blocks meanwhile.
- The nearest peers are asked first, and they lack the same batches.

A simulated venue of 300 at 3,000 orders/s, with 10 s cut, caught up in 2.3 s. The simulator has no replicas, so it cannot show the second cause.

**To try first.** Keep the answers to a pace and not to a window, so that distance does not matter. Ask for no whole block while the stream's own catching up is making headway.
