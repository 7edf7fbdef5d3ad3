# 4.11 A wrong paste froze the roster, and a full proposal could not be signed (open)

**Found by** a reviewer and the tester of the operator's tools, a model.

**How it showed.** Signers could hand over to keys that nobody held. The largest proposal went over the limit with its first signatures. A node that was long away could not rejoin.

**Cause.** New signers proved nothing, and `propose` left no room for signatures. A node opens sessions only with keys and addresses that it knows.

**Fix.** Release 0.3.0 made new signers sign, and raised the limit to 4 MiB, which only moved the edge. `propose` now leaves room for 128 signatures.

A node that was long away now gets its rosters [by letter](../letters.md), outside any session. With both of its peers under new keys, a real node rejoined by itself.

It still needs a file from `evencast venue export` if over half of the members that it knows have left or had their keys revoked. Nothing can mend that. Signers who were replaced meanwhile can sign a history in which the same
members go and their own hosts come, and with no member left to vouch for either, the two look alike.

**Tests.** `the_largest_proposal_has_room_for_its_signatures` and `a_new_signer_must_prove_that_it_holds_its_key` in the roster crate, and its letters.rs.
The last test there shows what is left.

## No fix is left to try

The tape names each roster, but its certificates are checked against the clerks that this node knows, and those are the members who have gone. It costs time and no order. `a_node_that_was_away_while_every_peer_changed_its_key_and_moved_catches_up` in `crates/roster/tests/rosters/letters.rs` bounds it, and the test of replaced signers there shows what a looser rule would allow.

## State

No fix is possible. The expected failure and the test of replaced signers beside it give the node the same kind of letters, from keys that only the signers vouch for, and ask for opposite outcomes. The same holds for a node that never left, [if it hears too few members and too few clerks](../vouching-for-a-roster.md). Enough clerks are always enough, however many other members have gone.
