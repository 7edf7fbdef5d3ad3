# 166.1: A small venue has a late peer at the full rate

**How it showed.** `bench/figures.py run size-100` simulates 100 listed nodes at 20,000 orders/s, under `host-only` without queues at senders. A model found a head start of 4 to 40 ms at p99 there, with an early side under 0.14 ms.

**Cause.** Neither the attack nor the digests. Among 100 nodes the latest peer sets the measure, so copies go twice, but that rule counted datagrams: it stopped at 128 for the whole burst. Any batch of two datagrams or more went once, and a body had no shard to spare. With one datagram in 10,000 lost, a few in a hundred of a busy publisher's batches needed repair at some peer.

**Fix.** With up to 128 peers, a copy that is no larger than the largest order goes twice. A larger one goes as a body with a spare shard, and its key twice. A node that is behind still sends everything once.

| Simulated head start at p99, on seeds 9511 and 19811 | That venue, for 2 s | 50 nodes, lone orders of 3 to 4 KB, 0.05% loss |
|---|---|---|
| Before | 40.6 and 4.8 ms | 24 and 28 ms |
| Digests every 8 ms, as before [they were slowed](../fewer-datagrams.md) | 40.9 and 4.4 ms | 13 and 14 ms |
| Only the spare shard | 1.0 and 4.9 ms | 24 and 28 ms |
| **The fix** | **0.36 and 1.2 ms** | **0.26 and 0.27 ms** |
| The same, with a body from four datagrams on | 0.35 and 0.89 ms | 0.24 and 0.26 ms |

The last row was not kept, since a body shows a lone order's size early. The slower digests had been the guess. They double the wait for a lone batch that is lost, but do not set the first venue's figure.

**On real daemons.** 28 of them sent lone orders of 4,096 bytes, with 0.05% loss, on a machine that was too busy for any timing to count. Before, 24 to 39 copies needed repair in each of three runs, of 10,000 to 13,000. With the last row's rule it was 1 of 15,600 in one run, and 19 and 24 in two others. In those two the daemons handed orders over far later, so most likely they were behind, and sent once. No quiet run was made.

**What it costs.** In such a venue, a batch of two to five datagrams costs twice as many, and a larger one up to three more for each peer. A batch of one datagram costs what it did. In the simulated venue of 100, the busiest publisher sent 1.30 Gbit/s on 0.87 cores, against 0.99 on 0.77.

**Test.** `in_a_small_venue_no_single_lost_datagram_makes_a_peer_late_for_a_large_order`.
