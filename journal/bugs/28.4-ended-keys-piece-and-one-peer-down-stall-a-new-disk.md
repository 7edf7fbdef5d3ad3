# 28.4: One peer's piece under an ended key, and one peer down, keep a whole chain from a new disk

The eighth core tester, a model, found it. Its grade is Stuck, and it is fixed. It is the case of 26.4 with one peer down. By reading it is older than that fix.

## The promise

A confirmed order reaches every subscriber (D1), and what is past retention is a `gap` (D11). Four of five members run, which is enough to start and to confirm (D15).

## How it shows

In a venue of five, node 2 has a longer retention than the rest, and is cut off. Node 1 is given a new key, and trades until the other logs wrap. The cut heals, and node 2 takes a gap. Node 5 then stops, and node 3 starts on a new disk.
After a minute node 3 had no order of node 1 and no `gap`, although three running peers hold the last 800. It stays `catching_up` and acknowledges nothing, so node 1 confirms nothing either. If the key stays, or node 5 runs, all is right.

The tester showed it with a script on real daemons, which passes with the fix.

## The cause

This is by reading. Node 2's floor is zero and its head is past the hole, so `Retention::is_voted_gone` in crates/proto/src/repair/retention.rs counts it neither as a vote nor as stuck. That leaves two votes of the three that are needed.
Its piece cannot be proven either, since one witness is too few to name a closing, and its own gap ends the walk. So the search that would give up on it after 5 s never begins. It takes holders of such a piece that are under a third of the witnesses, and over a third together with those that are down.

## The fix

A peer that is past the hole now counts towards the vote once it has shown its piece to be useless. Either the witnesses answered and stood behind none of it, or it gave a walk earlier batches in place of the one that was needed.
No more of them count than there are true votes. The search follows as before, and gives each holder its 5 s.

| Version | What was wrong |
|---|---|
| Count only peers whose batches an inquiry had failed to prove | A leaver's chain still stalled, since its walk back from the closing asks for no such proof. |
| Count every peer past the hole, during a walk or after a failed inquiry | True holders counted, so a cut from them could end in a gap for confirmed orders. The ninth core tester, a model, saw that once on real daemons, and it repeated in the pure core. |
| Count a peer whose answer lacks the batch that is needed | The empty answer to a poll passed for one. |

**Tests.** `a_new_disk_passes_one_peers_piece_under_an_ended_key_while_another_peer_is_down` in `crates/proto/tests/venue/holders.rs`, with a witness down and with the publisher down.
`a_walk_back_waits_for_holders_whose_batches_do_not_come_while_too_few_have_retired_the_orders` there fails on the last two versions of the table.
