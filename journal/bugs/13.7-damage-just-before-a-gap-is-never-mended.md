# 13.7: Damage to the batch just before a gap is never mended, though peers hold that batch

The third tester of the operator's tools, a model, found it. Its grade is Loss.

## The promise

docs/log-format.md says that subscribers get a `gap` only if no peer can give a batch back. docs/guarantees.md says that a confirmed order reaches
every subscriber.

## How it shows

A publisher loses both copies of an unconfirmed batch, so every node has a gap in its chain. At one node, a bit then flips in the confirmed batch just
before that gap. After a restart that node leaves the order out, and says `disk_ok`, while its peers still show it. A bit in the batch before is mended.
It shows at the publisher too.

## The cause

This is by reading. At a peer, the batch after a gap has no link back, and names a batch that nobody has. So `Shared::follow_chains_across` in
crates/store/src/damage.rs opens no hole, and the gap just begins one batch sooner. It is the mistake of bug 9.20, at a gap instead of a chain's end.

At the publisher, one hole spans both batches. The peers' heads now lie beyond it, and `Server::send_slice` in crates/proto/src/repair/serve.rs gives
nothing for a `FetchBack` that begins inside a gap. So `Round::agreed_offer` in mend.rs has no offer, and the whole hole is given up.

## The fix

A read that comes to a gap first asks whether anything unreadable lies between the last sound batch and the gap. If so, it opens a hole over the whole gap, and the peers name the last batch that they have there.
The same mistake made a passing read error in that batch look like more of the gap. A fetch that goes back from inside a gap now begins with the batch before it, and a peer that answers so counts as lacking the rest.

**Cost.** Damage that lies before a chain's first batch after a gap makes its subscribers wait for the peers, for 1 to 5 s, even if it took none of that chain. No hash names that last batch, so over a third of the peers asked must still hold it.

**Tests.** `damage_to_the_last_batch_before_a_gap_is_mended` in `crates/store/src/tests/damage.rs`, and `peers_with_a_gap_in_place_of_a_damaged_batch_give_the_damaged_one_before_it` in `crates/proto/tests/venue/holders.rs`.

**A slip.** Where peers held more of the gap than this log could keep, the mending stopped at the log's start, and readers then waited at the same damage for good. I found that by reading the fix again.
The rest of such a hole now counts as given up, which `a_hole_that_is_mended_back_to_the_logs_start_stays_closed` shows.
