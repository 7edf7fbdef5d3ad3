# 28.8: A new disk cannot prove a piece that begins under an ended key and ends at its holder's gap (a limit)

The eighth core tester, a model, found it, in random histories of real daemons. Its grade is Loss, and it is fixed. Unlike 28.4, it needs no peer to be down.

## The promise

A confirmed order reaches every subscriber, even if its publisher leaves or changes its key (D1). Only orders that are past retention at every witness within reach are a `gap` (D11).

## How it shows

Node 2 has a longer retention, and is cut off until the other logs wrap. It returns and takes a gap. Node 3 then starts on a new disk, with every member up.

- In a venue of four from which node 1 has been removed, node 3 had none of node 1's orders after 40 s, and no `gap`, though both its peers hold the last 800. It takes orders, and does not say `caught_up`. No fault is left whose end would cure it.
- In a venue of five, node 1 got a new key and confirmed 500 orders under it, before the cut. In some runs node 3 takes a `gap` for those 500, which node 2 holds and the present key has signed.

If no key has ended, node 3 gets all that node 2 holds.

The tester showed both with a script on real daemons.

## The cause

This is by reading. The witnesses name only the last closing, and a walk back from there ends at node 2's gap. Nobody is asked about an earlier place, and node 2 is asked only for its last batch, which lies after its gap.
In the first form node 2 is then neither a vote nor stuck in `Retention::is_voted_gone`, as in 28.4, so the hole is never given up. In the second, `Repair::suspects` drops the rest of each answer once it has begun with a batch under the ended key.

A piece that lies wholly under an ended key, at under a third of the witnesses, cannot be proven at all. It becomes a `gap`, and no rule can do better: its holders look just like a few colluders with the ended key, as in [7.2](7.2-stray-under-an-old-key-stops-the-start.md).

## The fix

The fix for 28.4 ends the first form. For the second, the holder's answer to the inquiry already says where its ended key closed, and that a listed key built on that. The node now fetches the one batch after that place, and walks back from it.

**Tests.** `a_piece_that_begins_under_an_ended_key_and_ends_at_its_holders_gap_is_proven_by_the_next_key` and `a_new_disk_passes_one_peers_piece_of_a_leavers_chain_while_another_peer_is_down` in `crates/proto/tests/venue/holders.rs`.

## The tape as a source

The log now [fills its gaps from the node's own tape](../mending-from-the-tape.md). So such a piece reaches later replays once the node has fetched its blocks.
`the_tape_fills_gaps_and_damage_with_no_peer_and_a_peers_late_copy_is_not_kept` in `crates/store/src/tests/gaps.rs` failed without that. `crates/replica/tests/replicas/gleaning.rs` tests the search, also for a block that comes later.

## State

- Both forms that the tester found are fixed. A piece whose blocks the node's tape has is no longer a lasting gap.
- No fix is possible for a piece that lies wholly under an ended key, once the batches after it and its blocks are gone. No chain of hashes leads to it from anything that the clerks have signed, so a thief could have made every byte of it. `a_new_disk_gets_a_piece_under_an_ended_key_that_no_hash_leads_to` in `crates/proto/tests/venue/holders.rs` is expected to fail.
