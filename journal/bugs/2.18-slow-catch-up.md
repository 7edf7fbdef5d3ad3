# 2.18 Catching up took over 10 s

**Found by** the stress, core and hosts testers, all models. It is fixed. The times here are from crowded cores.

| After 30 s away at 20,000 orders/s | Cause | State |
|---|---|---|
| A node 280 ms from its peers took 23 s | A window of 4 MiB a round trip | Mended with [2.8](2.8-never-catches-up.md). It took 9.4, 10.9 and 9.5 s with the wider window, and 8.7 s with more room to wait too |
| On a link that reorders, most datagrams were dropped as replays | A window of 128 counters | [Mended](../keeping-word.md). 200,000 orders took 3.2 s |
| With orders of 760 bytes it takes 15 to 18 s | One source at a time | Mended below. It took 8.8 s in one run |

## A poll ended the answer

A node that is behind asks peers for their heads every second, with a Fetch that has no end. So has the fetch for the rest of a chain, and a source took the one to replace the other.
The round then had to time out. A question about the head now replaces no answer. `a_question_about_the_head_does_not_end_the_answer_that_is_under_way` in
`crates/proto/tests/venue/admission.rs` shows it. What this gains by itself was not measured.

## Larger orders

The node lacks 456 MB, and 15 MB more come each second. A source gives at most a third of its core thread and half of its link, so that its own timed copies stay on time. That is 57 MB/s on a link of 1 Gbit/s, and it takes 61.
A larger part would make the source's orders late, and give colluders more.

So once a wide window has come whole, each round also asks a second peer for the next three quarters of a window. A second peer that gives nothing costs no time. If such a round loses datagrams, the node keeps to one
source, since its own link may be the limit.

A far node had another fault. A window was shared among holes by a guess of 256 bytes an order. With larger orders the source also sent later holes, for which there was no room to wait. The guess now comes from a batch of the chain.

These are simulated, in the pure core: four nodes, links of 1 Gbit/s, 30 s away, and 15 MB/s in orders of 4 KiB.

| The node is | Before | With a second source | With both fixes |
|---|---|---|---|
| Near | 11.4 s | 5.0 s | about the same |
| 280 ms away | over 40 s | 29 s | 11.7 s |

A second fetch of seven eighths of a window took 4.6 s and 12.4 s. With that size, and a port that drops what exceeds 1 Gbit/s, the two took 9.3 s and 21 s, against 11.4 s and over 40 s before.

`a_near_node_catches_up_on_the_venues_full_rate_in_a_quarter_of_its_absence` and `a_far_node_goes_on_gaining_when_no_more_live_copies_can_wait` in `crates/proto/tests/venue/catching_up.rs` show the two.

## What was left

The far node still misses 10 s at the venue's full rate. Its sources idle for a round trip between rounds, and wider windows would need more than the 72 MiB in which batches may wait.
`a_far_node_catches_up_on_30_s_of_the_venues_full_rate_in_10_s` beside those tests is expected to fail, and runs only when asked, since it takes gigabytes.

## A third source

That is now fixed. Each round asks up to two more peers, and one fewer after a round that loses datagrams. Simulated, the far node takes 9.4 s, against the 11.7 s on record, so its test must now pass. After 16 s away it takes 5.1 s, and that test's limit went from 8 to 5.8 s.
The test's network does not limit the receiver's own link, so a real node on 1 Gbit/s may fall back to two sources. The build just before this change was not timed again.
