# What the tape costs a member

**The problem.** A study found that a member's tape thread took 0.11 to 0.29 cores at an even 20,000 orders/s among 4,000, of a budget of 0.3 for the whole node. One lacking batch cost a whole entry. An idle clerk took 0.20 cores to answer the members' polls. Among 100 daemons the tape's threads slept 157 times a second each.

**The floor** is about 0.02 cores: 420 signatures of certificates a second, each batch's bytes copied to a record and to the kernel, and each entry's 50 bytes hashed for the lot and for the block.

## Building a block

Figures are the tape thread's cores in `bench node --clerks 31 --role ordinary-even`.

| Step | What went | Cores |
|---|---|---|
| b03e568d | | 0.211 on a machine with a load of 160 |
| A batch keeps its hashes, and the heads lie in an array | Two of three hashings of each batch, and four trees | Not measured alone |
| Batches at hand, and no reading back | A walk back along the chain under the log's lock, and a read, a checksum and a decoding of each entry | 0.098, with the step above, on that machine |

The profile was then flat, and nearly all of it was waiting for memory: a batch is last touched 300 ms before its block comes. So the last step removed three copies of all the heads for each block, and reads the batches by reference, since taking a count on each one makes the processor wait for it before it reads the next.

On a quiet machine of 32 cores, b03e568d and all these steps ran by turns:

| | b03e568d | With this |
|---|---|---|
| Tape thread at an even 20,000 orders/s, three runs, cores | 0.144, 0.136, 0.147 | 0.060, 0.060, 0.056 |
| Its wake-ups a second | 311, 204, 281 | 48, 58, 54 |
| At an even 60,000, one run | Not run | 0.162, with every order on the tape |
| A clerk among 4,000 at 20 orders/s, with 128 followers, one run: in all, and its tape thread | 0.22, 0.065 | 0.13, 0.030 |
| 100 daemons at 1,000 orders/s, one run: their tape threads' cores and sleeps a second | 2.56, 16,300 | 1.67, 12,450 |
| The same venue's nodes in all | 19.7 | 18.4 |

The newer build has other changes too, so only the tape thread's figures are this work's. The played members of `bench venue` poll as each build's own members do. **The targets of 0.04 for a member and 0.05 for an idle clerk are missed.** A run at an uneven 200,000 orders/s gave no result within 45 s, and I did not find whether the rig or the node failed. By arithmetic, 2.7 us a batch would be 0.54 cores at an even 200,000.

I expected the 100 daemons' threads to sleep about 50 times a second, as the lone member's does. They sleep 125 times, and I did not split that between clerks and members. What is left to try: a clerk's turn of 20 ms, a second check of the certificate that a node's own clerk has made, one wake-up for all of an entry's pieces, and two of the three copies of each record. What remains of the idle clerk is mostly its 2,300 datagrams a second to followers.

The thread later overlapped its waits for memory (fdf48359), and took no more counts on a final entry's batches. With those and the rest of 30f50dcf it took 0.033 to 0.037 cores, in turn with 475c4788's 0.13 to 0.17, which meets a member's target. Neither step was timed alone.

The batches at hand are a plain map that follows the log's tail, up to 64 MiB. A full map stops reading, and later goes on from the log's files, in order. The study's two halves dropped the oldest batches, which are just those that a late tape needs next. A wrong version in the map can spoil nothing, because the brief must lead to its certificate's hash.

**Not built:** letting the tape point into the log. It would halve the bytes written, but after a power cut a final batch may be in no log, and the log keeps less than the tape.

## A batch that is lacking

| Option | Verdict |
|---|---|
| Ask the feed for the batches, by a new note | Not built. It would be a fourth fetcher, and 128 followers who lack the same batch would all ask one clerk |
| **Tell the stream's repair that the feed has them** | Chosen. Repair already limits its rate and asks neighbours, and the batch reaches subscribers too |

All the briefs that wait are looked through at once. Otherwise a member whose feed is over 50 ms away would fall behind by fetching one block at a time. If over half of an entry is lacking, or the fetch takes 500 ms, the whole entry is fetched as before.

`bench venue --clerks 1 --others 1 --rate 10000 --flow even --withholders 5`, one run each on the busy machine:

| The member's | b03e568d | With this |
|---|---|---|
| Tape traffic in | 816 KB/s | 28 KB/s |
| Time to final, on average | 492 ms | 114 ms |
| Tape thread | 0.193 cores | 0.071 |
| Datagrams out, a second | 343 | 1,193 |

The last row is the cost. With no withholders it sent 311, so the rest are repair's. I did not trace why it asks so often.

## Polling the clerks

Each member sent each clerk a question about the time and a claim of reach every 4 s, and a claim whenever its count of peers changed. On wire 5 the question carries the claim. A member at rest in a venue of over 1,000 asks only a part of the clerks in each round, down to an eighth. A clerk among 4,000 then gets 125 notes a second, where it got 2,000.

The study's plain rule, of asking each clerk once in 30 s, would have broken three things:

- A step of the clerks' clocks, or a longer route, would go unseen for 30 s. So the parts go in turn, and a whole round follows at once if most of a part's answers are news. A third of the clerks can make some members ask as often as before, and no more often.
- Starved clerks say so in their answers, and a member needs a third of them within 5 s. So it asks all while its tape lags, its clock is corrected, or its orders are placed late.
- A clerk that has just started has heard few claims, and would ask for too short a hold. For two cycles it asks for no less than the last block's.

What it costs: the bounds on the time are up to 32 s old, and so up to 3 ms wider. A host whose clock drifts is corrected that much later.

## Sleeping

The thread woke every 20 ms, and every 5 ms until it had caught up, which included the whole wait for its first peers. It now waits 100 ms unless something is being fetched or is overdue, so on a busy tape only blocks wake it. A clerk's still wakes every 20 ms.

## The draw of assessors

A node that fell behind drew every publisher's assessors, which took N lots and a selection for each of N publishers. The study ruled members out by their own lot, with a chance of error under 10^-20. An exact rule is as cheap: stop reading lots once 128 members rank before this one. By arithmetic that is about 600 lots on average among 4,000. It was not timed.
