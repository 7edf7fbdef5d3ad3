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
