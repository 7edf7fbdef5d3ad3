# 4.11 A wrong paste froze the roster, and a full proposal could not be signed (open)

**Found by** a reviewer and the tester of the operator's tools, a model.

**How it showed.** Signers could hand over to keys that nobody held. The largest proposal went over the limit with its first signatures. A node that was long away could not rejoin.

**Cause.** New signers proved nothing, and `propose` left no room for signatures. A node opens sessions only with keys and addresses that it knows.

**Fix.** Release 0.3.0 made new signers sign, and raised the limit to 4 MiB, which only moved the edge. `propose` now leaves room for 128 signatures.

A node that was long away now gets its rosters [by letter](../letters.md), outside any session. With both of its peers under new keys, a real node rejoined by itself.

It still needed a file from `evencast venue export` if over half of the members that it knew had left or had their keys revoked. Signers who were replaced meanwhile can sign a history in which the same
members go and their own hosts come, and with no member left to vouch for either, the two look alike.

**Tests.** `the_largest_proposal_has_room_for_its_signatures` and `a_new_signer_must_prove_that_it_holds_its_key` in the roster crate, and its letters.rs.
The last test there shows what is left.

## The tape's handovers

We argued that the tape could not help, since its certificates are signed by the members who have gone. That was wrong, because their signatures stay. [A node now follows the handovers](../vouching-for-a-roster.md#a-final-block-as-evidence) from the clerks that it knows to the present ones.

## State

It is fixed wherever each committee has handed over, and a running node has kept that certificate. No fix is possible where there is none, as when every clerk's key is revoked at once and the signers restart the tape. The expected failure in letters.rs and the test of replaced signers there give the node the same kind of letters, from keys that only the signers vouch for, and ask for opposite outcomes. The same holds for [two survivors of four](75.4-removal-of-dead-members-never-spreads.md). Release 0.4.0 kept no handovers.
