# 13.9: A node that gives up an unconfirmed batch often gives up the confirmed ones beside it too

The third tester of the operator's tools, a model, found it. Its grade is Loss.

## The promise

docs/log-format.md says that subscribers get a `gap` only if no peer can give a batch back. The fix of bug 9.26 is meant to give up only what lies
above the peers' head.

## How it shows

Damage at a publisher spans three confirmed batches and the unconfirmed one after them, and all nodes then start. After 5 s the publisher rightly gives
up the last. A second later it gives up the three confirmed ones too, and its subscribers get a `gap` for them, though every peer shows them. That
happens in about one start of three, with no other fault. With 10% of its datagrams lost it happened in 8 starts of 12.

## The cause

The node's log shows the two steps, and the rest is by reading. `Damage::give_up` in crates/store/src/damage.rs marks the batch as lost at once, and
only then is the rest of the hole fetched. The peers, which have been asking all along, learn of the gap first and skip it. As in bug 13.8 that raises
their floor, so each answers that the confirmed batches are past its retention. `Mending::is_hopeless` in crates/proto/src/repair/mend.rs then holds.

A lost datagram may also spoil `Round::agreed_offer`, since a peer whose first batch is lost seems to offer an earlier one.

## The fix

Peers that have taken the gap now [still give what precedes it](11.3-witness-hides-what-precedes-its-gap.md), [also backwards](13.7-damage-just-before-a-gap-is-never-mended.md), so the race does no harm.

The guess about lost datagrams was right too. An answer names the latest batch that was sent, and it now says that a peer lacks something only if that batch has come.
`a_batch_that_is_lost_on_its_way_is_not_taken_for_one_that_peers_lack` in `crates/proto/tests/venue/holders.rs` shows it.
