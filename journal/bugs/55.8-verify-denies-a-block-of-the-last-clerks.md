# 55.8: `verify` says that no quorum has signed a block that is final

[The tape's long record](../tape-record.md), by a model, found it at 70690aff. Its grade is Wrong, and it is fixed.

**How it shows.** A roster names new clerks. Before the old four have handed over, two of their keys are revoked, and the other two make the last blocks. Every node takes those, and `verify` exits with 1.

**Cause.** A proof counted as gone only the clerks that the replacing roster itself had removed, so that the last founders could not sign for all of them.

**Fix.** `verify` takes any certificate that a node would take. It exits with 3 for such a one, as for every proof by clerks that have been replaced. A checkpoint that a node starts from still needs the stricter quorum.

**Test.** `the_last_founder_in_the_venue_cannot_sign_for_the_founders_alone` in `crates/tape/tests/rules/certificates.rs` holds both rules.
