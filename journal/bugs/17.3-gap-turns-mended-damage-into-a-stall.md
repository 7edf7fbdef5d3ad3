# 17.3: While one peer is down, damage to one chain stalls a replay at a later gap in another

The fourth tester of the log, a model, found it. Its grade is Stuck. The fix of 13.7 caused it.

## The promise

Damage that peers can give back is mended while a subscriber waits. The entry for 13.7 gives the cost of its fix as a wait of 1 to 5 s.

## How it shows

In a venue of four, one publisher's chain has a gap. At one node, a bit flips in an earlier order of another publisher. That node restarts while one of its peers is down. A replay there
then takes 91 s, and the node says `disk_ok: false` meanwhile. Before the fix of 13.7 it took under a second. With all peers up it takes 1 s.

It also shows at a later restart, after the bit has been mended with all peers up. With two of the three peers down, the replay had not ended after 150 s, where it used to take 1 s.

## The cause

`Shared::check_before_gap` in crates/store/src/chain.rs opens a hole over the whole gap for any skipped span before it, whoever's batch that held. No peer can fill that hole, and
`Mending::is_hopeless` in crates/proto/src/repair/mend.rs gives it up early only if every peer of the round has answered. Otherwise it takes 90 s and two thirds of them. The log does not remember what it has given up.

## The fix

It takes over a third of the peers asked to name a batch before a gap. So such a hole is given up once two thirds say that they have nothing there, whatever the rest might say.
With over a third of them down it still waits, as for any damage, since they may hold a batch that was lost. Since the fix of [19.6](19.6-gap-and-one-peer-down-stall-a-restart.md) that happens only once for each damaged place, and not at every restart.

`a_hole_over_a_gap_does_not_wait_for_too_few_peers_to_name_a_batch` in `crates/proto/tests/venue/holders.rs` shows it.

## With over a third of the peers down

The log now [notes the last batch before each gap](13.7-damage-just-before-a-gap-is-never-mended.md#when-few-peers-hold-the-batch). A reader that has that batch opens no hole at all, so it waits for nobody.
With two of three peers down, the replay that had not ended after 30 s took under a second. A gap with no such note still waits as above.

`damage_to_another_chain_opens_no_hole_over_a_gap` in `crates/store/src/tests/gaps.rs` shows it.

## Closed

[One backfill](../one-backfill.md) waits 3 s for silent peers at any gap, with or without a note, and remembers what it gave up. `no_silent_peer_is_waited_for_at_a_gap_that_has_no_note` in `crates/store/src/tests/gaps.rs` shows it, and took the place of the test in `holders.rs`.
