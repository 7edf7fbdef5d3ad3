# Patches

**The problem.** A member fills each brief from its own stream. If the stream has another version of one batch, the brief does not expand, and cannot say which batch is wrong. Every member then fetched the whole entry from the few who had it ([202.2](bugs/202.2-an-unseen-fork-makes-members-fetch-whole-blocks.md)). With 150 colluders among 1,000 there are two jobs: each member must learn what it lacks, and if the forked batches are large, 31 clerks cannot give them to everyone. 150 batches of 32 KiB for 1,000 members are 4.8 GB, and the clerks serve about 0.4 GB/s.

## Options

The costs here are calculated, for 500 batches in a block.

| Option | Verdict |
|---|---|
| Fetch the blocks without their batches | 25 KB for each block and member, which is more than the clerks can send in a series of forks. |
| A byte of each hash in every brief | Every brief grows by half, for good, and it needs a new wire. A forker that knows the salt can aim at it. |
| Sums of groups, and then the hashes in the groups that differ | The question is smaller, but 150 forks touch every group, and the answer is then the whole list. |
| **A salted print of two bytes for each batch** | Chosen. One datagram of 1 KB asks, and the answer has 36 bytes for each batch that differs or is lacking. |
| Answer the prints with the batches themselves | It saves a round trip. But only a peer that has the whole block can answer, and a member could not tell a colluder's version from the tape's, so nothing could spread. |
| Tell the core the final places, and let the stream's repair fetch them | The places are proven only once the whole brief expands, one entry at a time. A stream takes a barred member's batches only by a walk back, from neighbours that have the losing version too. |
| Carry accused members' batches in the brief, up to 1 MiB, as [202.1](bugs/202.1-forks-make-every-member-fetch-whole-blocks.md) did | Kept, but only up to 16 KiB. It costs no round trip, but a feed sends it to each of up to 256 followers. |

## How it works

1. A brief that finds all its batches and has the wrong hash is compared at once, as is one that names a barred member. One that only lacks batches first waits for the stream, as before.
2. The member sends its prints to the peer that gave the brief, for all the briefs that wait. For a second after an entry has needed patches, it compares each new brief as it comes. So a series of forks costs two round trips in all, and not two for each.
3. It asks that peer for one window of the batches, and up to 15 other members for the rest, in an order of its own. Half of those are drawn from the 32 nearest. A member gives what is on its tape, and what it has itself just fetched. It gives nothing of its stream, so no order can be read early this way.
4. Nothing is believed until the brief expands to its certificate. A peer that is silent, or whose hashes fail, loses its turn to the next that has given the brief. After a second in which nothing has come, the whole entry is fetched as before. That is also how it works beside release 0.5.0, which ignores the new notes.

Comparisons and batches are each paid from a purse of their own, like the one for entries. So members who fetch megabytes cannot keep others from learning what to fetch.

**A node that returns** used to fetch whole blocks while its stream fetched the same batches ([202.3](bugs/202.3-a-returning-continent-falls-further-behind.md)). For 30 s after it has come into touch, it now waits for as long as the stream brings a sixteenth of what the next entry lacks in each half second, and at least 16 batches. No member can start those 30 s. Once the stream stalls, the rest come as patches if they are under half of the entry. So the last few slow chains no longer hold up the tape.

## Measured

All of this is of real replicas in virtual time, where links have no limit but the replicas' own purses. Every stream has the losing version. Daemons have run only [one member's attack on another](bugs/203.3-empty-twins-keep-members-on-whole-blocks.md).

| The tests in `crates/replica/tests/replicas/forks.rs` | Before | The test allows |
|---|---|---|
| One unseen fork in each of four busy blocks: sent to a member | 1.9 MB | 0.1 MB |
| The same, with versions that end apart and 5% loss | 2.1 MB | 0.1 MB |
| A fork in each of 30 blocks, 80 ms apart: blocks behind | 20 | 6 |
| 30 full batches fork among 60 members: blocks behind, and what two clerks send in 1 s | 21, 47 MB | 12, 19 MB |
| A member returns, and its stream brings nine tenths of 3.4 MB in 1.8 s: sent to it | 6.0 MB | 0.7 MB |

| 1,000 members, 31 clerks, 150 ms apart, and 50 honest batches in each block. One run each | Blocks behind at worst, before | Now | The most sent to one member, before | Now |
|---|---|---|---|---|
| 150 fork at once | 28 | 14 | 1.8 MB | 0.44 MB |
| They fork two in each block | 119, and 969 were still behind 4 s after the last | 15 | 10 MB | 0.56 MB |
| They fork at once, with full batches, 4.8 MB in all | All 81, and 969 were still behind | 38 | | 7.2 MB |

A block takes 50 ms. `a_thousand_members_of_whom_150_fork` makes these, and ran before late answers were kept, which its links never have. A run with two full batches in each block ended without a result, so that is tested only among 62 members.

## What went wrong on the way

- I threw an answer away once it was 50 ms overdue. On real daemons with too few cores that cost up to a second, and on a link that had grown slower no patch ever came. An overdue ask now lets others be asked, and is still listened to.
- I first counted every place of a brief to see how many were lacking. The test of false notes showed that a liar then buys 89,000 lookups with 180 KB. Counting and comparing now stop at 1,024 lacking batches.

## What it costs, and what is left

- Nothing, while briefs expand.
- Where the peers with the block are of release 0.5.0, the whole entry is fetched a second later than before. A node of that release gets no large batches in its briefs, and fetches whole entries as it always did.
- Two versions have the same print once in 65,536 times. That member then compares again, with another salt.
- An entry of which the stream lacks over half, or 1,024 batches, from members that are not barred, is still fetched whole.
