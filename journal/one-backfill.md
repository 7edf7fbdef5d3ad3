# One backfill

## The problem

A range that a log lacked had four tables: `lost` in memory, the last 64 holes in `ages`, the gaps in `gaps`, and the gap that was last searched. From them the log worked out one of three histories for a hole, and each had its own rule for giving up.
Bugs 13.7, 17.3, 19.6 and 26.3 were each a pair of them that disagreed. A fifth meaning, the chain's `floor`, hid what lay before an old gap (11.3).

A range that the log had retired had no table at all. A subscriber was told `gap` for it, though the promise is about what the publisher and its witnesses retain.
On four real nodes, a trader that resumed at a node with a log of 1 MiB got 334 of 20,000 orders, all of which three peers held.

## The design

There is one request, `Hole`: a chain, the end after which batches are lacking, and the hash of the last. `repair/backfill.rs` fetches it backwards, and does not know who wants it.
Damage, a replay and a publisher's refill each make such holes. A certified checkpoint or a block names a chain's head and its hash, so it can make one too.

One flag says whether the log should still hold the last batch. If so, a silent peer probably has it, and is waited for. Otherwise the wait is 3 s.

One table, `gaps`, has every range that the log knows it lacks. Giving up is no longer final, because each replay asks again. That is what lets the wait be short and the note be kept.

| Where a subscriber's batches go | Verdict |
|---|---|
| Through memory, and never into the log | They come last first, and are shown first to last. A long range would be fetched twice, as an ended key's past is, and once more for each subscriber. |
| Into the log, without a limit | Each takes an entry in the index, and one subscriber could pull in a peer's whole log. |
| **Into the log, up to 256 MiB** | Kept. They count as [not known to be younger](ageing-by-history.md), so they push nothing out until the log is twice its limit. |

A round used to ask 13 peers in turn. A trader that resumes may have a hole in each of 4,000 chains, which at 100 ms a peer and eight at a time is 650 s, by arithmetic.
So a round now asks all 13 at once whether they hold anything, and fetches only from those that may. Rounds begin 3 ms apart. A limit of 64 at a time came first, but one silent peer in a draw would have held a place for 3 s. A replay opens all its holes together. That has not been measured among 4,000 nodes.

The poll ends before the first fetch begins. Otherwise a late answer to the poll would pass for an empty answer to the fetch, and count against a peer that has the batch.

**A slip.** Where no peer has a hole's last batch, the node goes on from one that over a third of the draw give, with no signature. That was tolerable for damage, which is rare and which nobody can cause.
I first kept it for replays too. But 15% of colluders are over a third of 3% of the draws, so one resume among 4,000 chains could have let in a hundred made-up batches. It now takes five sixths, unless the draw is the whole venue.

**Another.** Loss can leave hundreds of gaps in one chain, and a replay meets them one by one. With a peer down, each would have cost it 3 s. It now stops asking after four tries that brought nothing.

A replay from the beginning asks nothing about what precedes the log. Every such replay on a full log would otherwise fetch the little more that some peer has, and still begin with a gap.

On the same four real nodes, with one of the peers down, the trader now gets all 20,000 orders in 1.7 s. Two records of clients on five real nodes with logs of 1 MiB, under damage, lost disks and changes of key, broke no promise in 6.8 million deliveries.

The table and the rules are fewer, but the code is not shorter. Asking for a subscriber is new, and took more lines than the three histories and the floor gave back.

## What was not folded in

- **The vote on a gap at a chain's head**, and **the walk over an ended key's past**. Both wait with the head held back, and hand over in sequence, where a backfill fills in behind the head. To move them, the head would have to jump first, and every live subscriber wait behind it.
  Both exist because nothing certifies the hash to start from. So 28.1, 28.2, 28.8 and 36.1 stay open.
- **The wait of 90 s at damage** while a peer is down (32.2). A shorter one would tell a subscriber `gap` for an order whose one other holder is restarting.

## A stall that the campaign found

`evencast check sim --damage --gaps --rosters` broke a promise in 3 of the 60 seeds from 5001, and release 0.3.0 in 2 of them. In each, a new disk never got one chain, and never took orders.
Only the publisher still had the oldest orders under its ended key, and damage had taken one of them. The walk back stopped there. A node waited without end for a publisher that says it holds a range, even once that had shown that it lacked the batch which the walk needed.

The publisher now gets the same 5 s as any holder once it has shown that. My first mend passed two of the three seeds. In the third the earlier batches had come ahead of their turn, so the publisher was asked for the lost one alone, and its empty answer had not counted.
`a_new_disk_does_not_wait_for_ever_for_a_publishers_piece_that_nothing_proves` in `crates/proto/tests/venue/holders.rs` fails without either half.

## Tests

`crates/store/src/tests/asks.rs`, and `whatever_is_damaged_or_missed_a_replay_ends_and_lacks_only_what_peers_lack` in `gaps.rs` beside it, which also passed 1,500 cases.
`what_a_subscriber_would_miss_comes_from_the_one_peer_that_has_it_and_waits_only_briefly_for_silent_ones` in `crates/proto/tests/venue/holders.rs`.
