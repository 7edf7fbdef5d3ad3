# Each member's share of a backlog

## The problem
No run of 4,000 nodes under `host-only` counted, because its added delay was 34 to 40 ms at p99, where 15 are allowed. At 500 nodes and the same flow it was 14.5 ms.

I guessed that bursts filled the busiest publisher's link, since colluders ask it for whole bodies. The run's own series showed otherwise: the delay grew steadily, whether or not there was a burst.
That node took in 114,000 datagrams a second, and an ordinary one 17,000. Each of 600 colluders answers every batch with a ration that nobody asked for, and keeps asking for the next batch.

Three rules then met. Reading a datagram was free, since no refusal could save that work. [The intake](intake.md) puts a source behind only once it holds eight datagrams and the wait is 100 ms. And a node that is behind waits a quarter of its lag between batches.

## Options
| Option | Verdict |
|---|---|
| Drop rations that come from no assessor, before they queue | Colluders would send any other cheap frame. Not built |
| Let the intake choose sooner | In a backlog of 5 ms each colluder has one datagram, like anyone else. Not built |
| Put members that are over a rate behind the rest, and drop nothing | By reading, the intake would fill, and a peer's 25 shards would then take turns among 600 floods. Not built |
| Stop a lagging node from batching more | Its traders would still read 100 ms late. Not built |
| **Once the wait is over 1 ms, charge each datagram that is no part of a batch to its sender, and drop it if the sender cannot pay** | Built, from the accounts that admission already had |

Clerks pay nothing, and nor do pieces that the node has fetched. A well-signed batch earns its notices. The tape's notes have an account of their own, because any member may be a node's feed, and needs more than an even share.

## What it gave
Simulated, on seed 9301, which had shown the problem. Each row is one run.

| 4,000 nodes | Added delay at p99 | At p99.9 | Over the publisher's own reach, p99 | Head start, p99 |
|---|---|---|---|---|
| Before | 34.0 ms | 83.6 ms | 50.6 ms | 343 us |
| Ten datagrams a second each, in bursts of 64 | 9.3 ms | 14.0 ms | 26.1 ms | 322 us |

What was left was one hump of a quarter of a second, while all 600 spent their first bursts. So I halved both numbers. That was not measured by itself, and [the figures](../docs/figures.md) have the result on new seeds.

**The first column flatters both rows.** Its median is below zero, where the hold alone adds 12 ms. So under this attack the venue's longest true delay is about 14 ms more than the reach that the clerks agree on, probably because of a colluder's own queue. That was not traced.

**The simulator also flatters the mend.** It charges 9 us for any datagram that is read, and 1 us for one that is dropped as it is queued. A real node reads a useless datagram for much less than 9 us, so it would need a larger flood to fall behind, and would gain less. No real flood was measured.

## What it leaves
- Junk in the lanes of batches is not charged, so the same colluders can put a node 100 ms behind with that.
- A flood of the tape's notes costs a node some of its feed's datagrams, which it must ask for again.
- A second reader, a model, noted that a datagram is charged before it is checked for a replay. So whoever can capture a member's datagrams could spend its share. That was not reproduced.
- On three new seeds the added delay was 5.3, 21.3 and 16.9 ms, so two runs still do not count.
