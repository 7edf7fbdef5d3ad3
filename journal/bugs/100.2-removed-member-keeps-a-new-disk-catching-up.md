# 100.2: A removed member's last order keeps a new disk catching up for good

A tester, a model, found it when a run of `tests/record/load.py` hung.

## The promises

Recovery: once the faults end, every node catches up. Confirmed and Retention: a confirmed order reaches every subscriber, unless a `gap` covers it.

## How it shows

A member is removed while its last order has reached its peers and is in no block, so that order is abandoned. In the random run, the member was simply trading when it was removed. The logs then wrap, and a node starts on an empty disk.

That node takes and confirms orders, but never says `caught_up`. In the random run it still did not after eight minutes. It therefore never answers a reader of the tape that starts from now. Its subscribers get neither the removed member's confirmed orders nor a `gap`.

The tester's script showed it in all three runs. Without the unconfirmed order, the node caught up, and showed a `gap` and the member's last order.

In one run each, a new member and a node that had only been stopped meanwhile did not catch up either, and no writer could open at them. The stopped node's subscriber lacked two confirmed orders, with no `gap`. Both controls passed.

## The cause

This comes from reading the code, and from the peers' replays. A log keeps each chain's last batch for ever. Here that is the abandoned batch, so retention takes the final one from every node, and a closed chain gets no other.

A peer tells of its retention only by the oldest standing batch that it has (`send_slice` in crates/proto/src/repair/serve.rs), so every peer passes for a holder. `skip_hole` also needs a batch after the hole. So the node can neither fetch the chain nor give it up, and `Lag` finds it behind its peers for good.

## The fix

A peer that has retired all of a closed chain now says so. The search then treats the final head as the end of the hole, and gives it up by the usual rule. The record that closes a chain tells subscribers of the `gap`, since no batch will. It is kept past retention, so a replay tells it too, just before `live`.

To keep the final batch as well would not help a venue that has retired it already. The gap needs no new kind of record, so release 0.4.0 can still read the log. The price is that each start asks for those orders once more.

**Tests.** `a_closed_chain_that_every_peer_has_retired_whole_ends_in_a_gap` in `crates/proto/tests/venue/gaps.rs`, and `a_chain_that_closes_beyond_a_subscriber_ends_in_a_gap` in `crates/api/tests/rewinds.rs`.

## State

It is fixed.
