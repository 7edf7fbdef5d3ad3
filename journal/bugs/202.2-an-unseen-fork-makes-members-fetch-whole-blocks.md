# 202.2: A fork that nobody has seen makes members fetch whole blocks (open)

A model found it by reading, while fixing [202.1](202.1-forks-make-every-member-fetch-whole-blocks.md). It has been shown on real replicas in virtual time, and not on daemons.

**How it shows.** A member gives one version of a batch to the clerks' nodes and another to everyone else, and then falls silent. Digests compare only where chains end. Pings compare hashes, but only one between a clerk and another member, on the right page, shows this fork. By calculation there are 30 of those a second among 1,000 members, and 8 among 4,000, and the proof must then reach the clerks before the block is final. How often it does was not measured. Otherwise the briefs fail to expand. The brief cannot say which batch is wrong, and every member fetches the whole entry. The member is then barred, so each colluder can do this once.

| 62 replicas behind 2 clerks, 80 ms apart, with 10,000 batches a second | Blocks behind, at worst | Sent to one member in 4 s |
|---|---|---|
| One such fork | 23, which is 1.2 s | 1.2 MB, where the entry has 0.17 |
| One in each of 20 blocks | 78 of 80 | 4.0 MB |

Large forked batches should do the same even if the fork is known, since the clerks must then send them to every member. That was not run.

**Options.** None is built.

| Option | What it leaves |
|---|---|
| Fetch only the blocks, which begin the whole entry and have the hashes. Tell the core those places, as the look at the tape's end does, and let the stream's repair bring the right versions from neighbours | The blocks are 50 bytes a batch. For every entry and 1,000 members that is about 600 MB/s, by calculation, and the clerks can send 430 |
| The asker sends salted sums of groups of its batches, and is told the hashes in the groups that differ. The stream's repair does the rest | A round trip or two for each such entry. It needs a new note, which an earlier release would ignore. This looks best |
| A byte of each hash in the brief, or of each head's hash in a digest | A new wire |
| Make the whole fetch cheaper: a member that tries another peer begins again, and asks for later entries whole too | About seven times less for one fork, and no cure for a series |

**Test.** `so_do_forks_that_nobody_has_yet_seen`, in the replicas' tests, is expected to fail.
