# 188.8: `restore` finds no snapshot while named clerks have yet to take office

A model found it while [testing the operator's tools](../testing-the-operators-tools.md), on release 0.5.0.

The signers named four new clerks that did not run yet, so the old ones carried on. All four of those then attested a snapshot, and the archive had it. `snapshot restore` exited with 3, and said that no snapshot had lately been attested by over a third of the clerks. The new clerks' own engines thus have no snapshot to start from, and cannot attest one until they have replayed the whole tape.

It showed in 3 of 3 runs. All 3 controls passed, in which no clerks were named.

**The cause.** Both libraries took the clerks from the newest roster. By reading, they therefore also counted an attestation by a key that had since been revoked, and forgot every earlier attestation once new clerks were in office.

**The fix.** An attestation also counts among the clerks who were in office in the block that has it, and not at all if a later block revokes its member's key. Counting former clerks at any time would need no word from the node, but their keys may be in other hands. Only a block's certificate names its committee, so `/v1/committee/BLOCK` now gives that. A node of release 0.5.0 lacks it, and the newest roster's clerks then count alone, as before.

**The tests** are `test_an_attestation_counts_if_its_clerks_were_in_office`, and `former_clerks_count_only_for_their_term_and_a_revoked_key_not_at_all` in both libraries.
