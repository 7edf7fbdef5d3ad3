# 32.2: While one peer is down, damage just before a gap that retention made stalls a replay (open)

The ninth tester of the log, a model, found it. Its grade is Stuck. The second fix of [13.7](13.7-damage-just-before-a-gap-is-never-mended.md) caused it.

## The promise

The entries for 17.3 and 26.3 say that a replay no longer waits for one silent peer at a gap (D15).

## How it shows

In a venue of five, node 5 is away while its peers' logs wrap, so it takes a gap. One peer stops, and a bit flips in node 5's last order before the gap. A replay at node 5 then takes 92 s.
At 8dbe794 it takes 1.4 s, and with all peers up it takes 2.4 s.

## The cause

`Log::give_up` in crates/store/src/log.rs goes on with the noted batch, and that hole is `History::Damaged`, which waits for every peer or for 90 s. Before, it was part of a hole that was `History::EndsInGap`, for which two thirds were enough.
Where retention made the gap, the peers lacked that batch's successor when the gap was taken, so they are unlikely to have the batch.

It is the same wait as for any damage that only a silent peer might mend, so it may be the price of that fix.

## Why it stays

The node cannot tell this from [13.7](13.7-damage-just-before-a-gap-is-never-mended.md), where the one peer that still holds the batch is restarting. The running peers give the same answers in both. To give up early would turn that wait of 90 s back into a lost order.

## The tape as a source

The batch was on node 5's own tape all along, and [the log now takes it from there](../mending-from-the-tape.md). On real daemons the replay then took 4.0 s, against 94.6 s before.
`the_tape_fills_gaps_and_damage_with_no_peer_and_a_peers_late_copy_is_not_kept` in `crates/store/src/tests/gaps.rs` failed without that.

## State

- The tester's case is fixed, as is any damage whose block is on the node's tape.
- For older damage no fix is possible, for the reason above. `damage_is_given_up_soon_though_one_peer_is_down` in `crates/proto/tests/venue/disks.rs` is expected to fail. Up to that moment it is the same as `damage_is_given_up_only_when_no_peer_retains_it`, which demands the opposite.
