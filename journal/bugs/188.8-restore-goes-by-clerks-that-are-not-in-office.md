# 188.8: `restore` finds no snapshot while named clerks have yet to take office (open, no test in CI)

A model found it while [testing the operator's tools](../testing-the-operators-tools.md), on release 0.5.0. [A script](../../tests/open_bugs/operator_finds/restore-goes-by-clerks-that-are-not-in-office.py) shows it.

The signers named four new clerks that did not run yet, so the old ones carried on. All four of those then attested a snapshot, and the archive had it. `snapshot restore` exited with 3, and said that no snapshot had lately been attested by over a third of the clerks. The new clerks' own engines thus have no snapshot to start from, and cannot attest one until they have replayed the whole tape.

It showed in 3 of 3 runs. All 3 controls passed, in which no clerks were named.

**The cause.** `Attestations::begin`, in crates/client/src/snapshot.rs, takes the clerks from the newest roster, and Python's `restore` does the same. By reading, it therefore also counts an attestation by a key that has since been revoked, and forgets every earlier attestation once new clerks are in office.

**A proposed fix.** Count each attestation against the clerks that were in office in its block, and leave out those of revoked keys.
