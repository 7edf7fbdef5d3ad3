# 4.11 A wrong paste froze the roster, and a full proposal could not be signed

**Found by** a reviewer and the tester of the operator's tools, a model.

**How it showed.** Signers could hand over to keys that nobody held. The largest proposal went over the limit with its first signatures. A node that was long away could not rejoin.

**Cause.** New signers proved nothing, and `propose` left no room for signatures. A node opens sessions only with keys and addresses that it knows.

**Fix.** Release 0.3.0 made new signers sign, and raised the limit to 4 MiB, which only moved the edge. `propose` now leaves room for 128 signatures.

The node that was long away is still open. It needs a file from `evencast venue export` if most members have changed their keys or addresses meanwhile.
A fix needs rosters to travel outside sessions, and a poll that can trust members under keys which the node has never seen. Replaced signers could fake both, unless
each member's chain of rotations were checked as well. That is a second handshake, and I did not build it. `tests/open_bugs/operator_finds/node-away-through-every-change-of-key.py` shows it.

**Tests.** `the_largest_proposal_has_room_for_its_signatures` and `a_new_signer_must_prove_that_it_holds_its_key` in the roster crate.
