# A slow sender must not turn to relays

## The problem
4,000 real daemons on starved hosts collapsed at 1,000 orders/s, with 86% of their batches relayed. [My guess](machines.md) was the rule that relays a batch whose whole copies would take over 4 ms, since a sender times its own copies.

The guess was right, and the rule was worse than I had thought. Two threads at the rated 2.2 us take 4.4 ms over 4,000 peers, so those daemons needed no starving at all. And the rule also relayed a batch of one datagram,
which spares its sender nothing: each peer still gets a key, and five shards besides.

## The mend
- A batch that fits one datagram is never relayed for its size.
- A larger one is judged by the link, and by the rated cost of a datagram. A cost that has risen since then does not count.
- A sender that needs over 60% of its time to reach each peer once spaces its batches further apart, up to 30 ms.

Judging by the link alone was the other choice. A node that really has few threads would then spend tens of milliseconds on a large batch that relays could take.

## Figures
The same 4.5 ms, simulated small on slow receivers:

`evencast sim run --nodes 300 --rate 1000 --seconds 3 --colluders 0 --estimator direct-ping --send-threads 1 --copy-ns 15000 --slow-nodes 100 --slowdown 20`

| | Batches relayed | Head start, p99 | Refused | Timely | Hand-over, p99 |
|---|---|---|---|---|---|
| Before | All | 3.6 s | 25% | 65% | 851 ms |
| After | 3% | 2.7 ms | 0.5% | 99.5% | 12 ms |
| Before, with `--route direct`, which is the route without the spacing | None | 9.3 ms | 2.2% | 97.8% | 12 ms |

The simulator's costs never change during a run, so a test of the protocol covers the cost that rises. The 4,000 real daemons have not been run again.

## What still sends more
- A slow sender sends a batch of several datagrams as a body and a key, to keep its crowds together. That is at most one datagram more for each peer.
- Peers whose shards come late ask for whole bodies, and never go back. On a machine so loaded that the lab was hundreds of milliseconds late, many honest daemons did so. It falls on the busy publishers alone, and the cap on bypasses bounds it.
