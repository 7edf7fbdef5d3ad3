# 181.5: `restore` gives the state of a block that was given up

A tester, a model, found it on real daemons.

**How it showed.** Two clerks attested a block that the signers then gave up. Their attestations came onto the new tape from their logs, and `snapshot restore` gave that state.

**Cause.** Nothing compared an attestation's hash with the tape.

**Fix.** In Rust and Python, the search drops an attestation when it comes to that block and finds another hash, or if the block does not come before the attestation. `disputed_in` and `snapshot list` call two states different only after the same hash.

**What it costs.** A snapshot whose own block the target no longer has is not restored. No engine could have been checked against it.

**Test.** `test_a_snapshot_is_restored_only_if_over_a_third_of_the_clerks_attest_it`, for the library and the command.
