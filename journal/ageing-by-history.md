# Ageing by the venue's history

## The problem

Retention took the log's order for the venue's. A node that catches up fetches all chains side by side, each from its oldest batch, so a quiet chain lies whole in the first segment.
On four real nodes with logs of 32 MiB, a new disk retired 19 of 20 confirmed orders that were 100 s old, and kept 21,918 older ones of the busy publisher. With two busy publishers, one after the other,
it kept 7,836 of the later one's 13,000 orders, where a node that had stayed up kept them all.

No step of a clock, and no instant that a publisher chose, may retire an order early. That rules out the obvious key to sort by.

## The options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Retire by the batches' instants | A publisher whose clock is an hour slow loses its orders first, and a step of it does the same to a part of them. |
| Have the source say how old each answer is | One false source retires a chain early, a source that is itself new knows nothing, and it takes a new kind of record. |
| Fetch in the order of history, a stage at a time | It was my first choice, since nothing else would have to change. But a live order that comes during the catch-up still lands among old ones. A slow or false source of one chain would also hold up all the others. |
| Copy every young batch forward when its segment goes | Among 4,000 chains most of the first segments is young. The log would copy half of itself, with an index entry for each batch. |
| Retire the segment whose youngest batch is oldest | That leaves gaps in the middle of the busy chains. |
| Ask peers for whatever a subscriber misses, and change nothing else | It is [built too](one-backfill.md), but it does not keep the orders. After every node has had a new disk, nobody would have them. |
| Keep all that was fetched until a whole retention has come after it | It is safe, and takes the most room. It is the next option without what the chains prove. |
| **Keep a batch until a retention's worth is known to be younger** | Kept. |

Two things are known to be younger than a batch, with no clock and no trust: a timed copy that came after it, and a later batch of its own chain. Everything else that follows it in the log may be older.
So the log counts, for each full segment and chain, the bytes that came in no timed copy. A chain's batches in the oldest segment are young while the rest would not fill the log.

I first meant to count only what is labelled `replayed`. But that label rests on the publisher's instant, so `repaired` counts as fetched too. A node that repairs 1% of its batches would then always be 1% over its limit,
so anything under one segment is forgiven. Retention is no more exact than that anyway.

## What it gains and costs

On the same four real nodes, the new disk now keeps all 20 of the quiet publisher's orders. With two busy publishers it keeps all 13,000 of the later one's, in a log of 40 MiB against its limit of 32.

A node cannot know which of the fetched orders were the oldest, so it must keep more than a node that stayed up. The log outgrows its limit by up to what it fetched, for one retention.
It stops at twice its limit, or at eight ninths of its disk, and then goes by position again. That is the case for a node whose peers keep over twice as much as it does.

Where one chain dominates, its own length proves its oldest batches old, and only a few quiet ones hold the segment back. Those are copied to the log's end, up to an eighth of the segment and 4 MiB.
The segment goes once the copies are on disk. A full disk cannot wait for that, so there it goes first.

Each full segment is read once more, on the thread of retention. I kept the counts out of the checkpoint, so that its format stays, and so that a log of an earlier release gets them too.

Agreed blocks would give each batch its exact place, and the log would then need no extra room. `History::young_chains` is the one function that would change.

## The ids that a start reads

A start reads the ids that a retry may need, and knew their age only from its own disk. A new disk therefore read them all. Its own instants are no help, since its clock may have stepped.
The venue's rate limit bounds the young ids with no clock, but only to 160 s of the full rate. So a starting node asks its witnesses how much of its chain they have had for 160 s, by their monotonic clocks, and believes what two thirds say.
Nothing waits for the answers.

| A new disk after 4 million old orders, one run each on shared cores | Start | Peak memory |
|---|---|---|
| With the table of earlier ids alone | 2.6 s | 160 MiB |
| And the witnesses' word | 1.2 s | 100 MiB |

The table's share grows by 16 bytes for each retained order, and the default log can hold 75 million.

## Two bugs that the new question shook out

The two small frames shifted the timing of two tests of the core, and both then failed. Neither failure came from the frames.

- `a_false_founder_adds_nothing_without_the_ended_key_or_after_the_new_one` passed on its one seed, and failed on 16 of 20 without my change. A node that had just started had sessions with three witnesses, and needed four to say that a later key had built on the chain.
  It took their silence for a no, asked the elders, and believed one. Silent witnesses now count as if they might say yes, and the test has six seeds. I had first blamed my draw of peers for moving the random numbers.
- `a_cut_does_not_let_a_node_start_without_the_history` failed when the answers about the node's lag were lost on a full link. Too few answers passed for being level. They now leave the doubt.

## Tests

`crates/store/src/tests/history.rs`, and `a_new_disk_leaves_unread_only_the_ids_that_two_thirds_of_its_peers_call_old` in `crates/proto/tests/venue/disks.rs`.
