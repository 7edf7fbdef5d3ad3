# 13.7: Damage to the batch just before a gap is never mended, though peers hold that batch (a limit)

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

## When few peers hold the batch

In a venue of five where only one peer still had a sound copy, the order stayed lost for the 120 s that I watched.

The log did know that batch's hash, at the moment when it took the gap. It now writes that down, in the file `gaps`. When peers have nothing in the gap, the hole goes on with that batch, and one peer is enough, as for any damage.
The same note mends [17.3](17.3-gap-turns-mended-damage-into-a-stall.md) and [26.3](26.3-damage-beside-an-earlier-gap-stalls-a-replay.md).

| Where to keep the hash | Verdict |
|---|---|
| In the node's word | It changes the format of a frame, and lies beside the batch, so one bad sector takes both. |
| In the checkpoint | That is made from the segments, so it knows nothing of damage in the last one. |
| A second copy of the batch, after the gap | Its link back would be inexact, and every read across it would open a hole. |
| Nowhere, and take one peer's signed batch | That may be a stray, or the other version of a fork. |
| **In a file of its own** | Kept. Earlier builds ignore it, and a log without it behaves as before. |

**What is left.** There is no note for a gap that an earlier build took, or one taken in the last half second before a crash. Nor is there one where damage to this log made the gap, as at a publisher that has lost an unconfirmed batch. If both batches are damaged at once, nothing names that hash.
Those still need over a third of the peers.

**Tests.** `one_peer_is_enough_to_mend_the_last_batch_before_a_gap` and `a_gap_that_has_since_been_filled_is_mended_like_any_other_part` in `crates/store/src/tests/gaps.rs`.

## Since the one backfill

A range that is given up is [noted like a gap](../one-backfill.md), with the hash of the batch before it where peers have named that. A replay asks again at every gap, so a batch that too few peers could name comes back once enough are up.
A gap that release 0.3.0 took has no note, until retention passes it. docs/log-format.md states that as a limit, and `the_batch_before_a_gap_that_has_no_note_comes_back_once_peers_agree_on_it` bounds it.
That is still a `gap` for an order that a peer holds, so [it stays open](../tests-second-reading.md), and `one_peer_is_enough_before_a_gap_that_has_no_note` is expected to fail.

## Since the tape decides

Now that [repair goes by the tape](../history-by-the-tape.md), a node knows every jump in a gap, so one peer's batch under a listed key is enough. `one_peer_can_name_a_signed_batch_for_a_subscribers_gap_and_all_of_them_no_other` in `crates/proto/tests/venue/gaps.rs` shows it. It stays open for a batch whose key has ended: the core then names none, which is what `one_peer_is_enough_before_a_gap_that_has_no_note` plays.

## What else could name that batch

A model went through the options once more, and built none.

| Witness to the hash | Why it does not close the bug |
|---|---|
| The ended key's signature | A thief with one colluding peer could then put any order into a replay |
| Two thirds of the peers, who agree | The bug is the case of one holder |
| The tape's blocks | Orders from before the upgrade are in none, and the tape is kept for a quarter as long as the log |
| A note for each old gap, made by reading the whole log at the upgrade | It helps only with damage that comes later, and only until retention has passed that gap |

With the hash on no disk and the key ended, one peer's batch cannot be told from a forgery. The guarantees state that as a condition of Retention.

## No fix is left to try

It takes a gap with no note, damage to the one batch before it, an ended key, and under a third of the peers holding that batch. The subscriber is told `gap`, and the order stays at that peer. `the_batch_before_a_gap_that_has_no_note_comes_back_once_peers_agree_on_it` in `crates/store/src/tests/gaps.rs` bounds it.

## The tape as a source

The log now [takes a batch from the node's own tape](../mending-from-the-tape.md), whatever its key. `the_tape_is_enough_before_a_gap_that_has_no_note` in `crates/store/src/tests/gaps.rs` failed without that.

## State

- It is fixed while the batch's block is on the node's tape.
- Otherwise no fix is possible. Nothing at the node names the batch's hash, so the true holder's answer is the same as that of one colluder with the stolen key. To take it would break Unaltered.
