# 202.1: Forks make every member fetch whole blocks

A model found it in [the run of 1,000 real daemons](../a-thousand-after-the-stalls.md), at 7a1e0716. It is what [160.3](160.3-the-tape-stops-when-many-are-barred.md) had shown twice before.

**How it showed.** When 148 members forked at once, the clerks' tape was never more than 2.1 s behind. But 747 of 852 other nodes were over 4 s behind it, most of them by 7 s, and so refused their traders' orders for about 6 s. In those 10 s the members were sent 12 GB of the tape's notes, where the forked batches came to about 0.1 MB.

**Cause.** A member is sent a brief of each entry, and fills it from its own stream. Half of the members had the losing version of each forked batch, and a stream takes no more batches of a member whom it knows to have forked. A brief has no hashes, so it cannot show which batch is wrong. Each member therefore asked for the whole entry, and for the next ones, mostly of the 31 clerks. Those served about 14 MB/s each, which is their limit, and a member that got no answer began again at another peer. A node that was behind with its orders did not ask at all, and 43 of those still stood at the forks' block after 40 s.

**Why no test saw it.** The simulator hands each node the final batches, and runs no replicas, with or without `--real-clerks`. The replicas' own tests had streams that lacked batches, but none with another version.

**Fix.** A brief already carried the openings, which no stream has before they are final. It now also carries the batches of members that its writer knows to have forked, up to 1 MiB, which [patches](../patches.md) have since cut to 16 KiB. 8faa7a69 reads such a brief as it is. The tape's thread now hears of a fork within 20 ms, and not 250.

| 62 replicas behind 2 clerks, in virtual time, 80 ms apart, with 10,000 batches a second | Blocks behind, at worst | Sent to one member in 4 s |
|---|---|---|
| 20 forks in four blocks, before | 77 of 80 | 4.1 MB |
| The same, with the fix | 1 | 0.14 MB |

It costs nothing while nobody forks. A fork that nobody has seen by the time it is final is [202.2](202.2-an-unseen-fork-makes-members-fetch-whole-blocks.md).

**Test.** `the_forks_of_accused_members_cost_the_others_less_than_one_whole_block` was sent 2.1 MB without the fix, where it allows 0.1.
