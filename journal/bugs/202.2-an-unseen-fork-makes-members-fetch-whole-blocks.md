# 202.2: A fork that nobody has seen makes members fetch whole blocks

A model found it by reading, while fixing [202.1](202.1-forks-make-every-member-fetch-whole-blocks.md). It has been shown on real replicas in virtual time, and not on daemons.

**How it showed.** A member gives one version of a batch to the clerks' nodes and another to everyone else, and then falls silent. Digests compare only where chains end. Pings compare hashes, but only one between a clerk and another member, on the right page, shows this fork. So the briefs failed to expand, and every member fetched the whole entry. The member is then barred, so each colluder could do this once.

| 62 replicas behind 2 clerks, 80 ms apart, with 10,000 batches a second | Blocks behind, at worst | Sent to one member in 4 s |
|---|---|---|
| One such fork | 23, which is 1.2 s | 1.2 MB, where the entry has 0.17 |
| One in each of 20 blocks | 78 of 80 | 4.0 MB |

Large forked batches did the same even if the fork was known, since the clerks had to send them to every member.

**Cause.** A brief has no hashes, so it cannot say which batch is wrong, and the only other thing that a member could ask for was the whole entry.

**Fix.** A member compares prints of its batches with a peer's, and fetches just those that differ, from any members. [Patches](../patches.md) has the design, the options and the figures.

**Tests.** Five in `crates/replica/tests/replicas/forks.rs` failed without it, beginning with `so_do_forks_that_nobody_has_yet_seen`.
