# 207.2: A node keeps a version that has lost before a gap, and replays it

A tester, a model, found it on real daemons at 8faa7a69, in 3 of 3 runs.

**How it showed.** A node got `buy 10` and stopped. The tape took `sell 9` under that number, and the node returned after its peers' logs had wrapped. Its subscriber got a `gap` that began just after `buy 10`, and a new replay there gave `buy 10` under the confirmed number.

**Cause.** `Streams::doubt_before_gap` doubted an unproven tail only if the gap might hide an opening. The log also lifted a doubt when a fetched batch built on the tail's number, whatever hash it named.

**Fix.** Every unproven tail before a gap is withheld, until a batch names its hash. See [doubting the unlinked](../doubting-the-unlinked.md).

**Tests.** `a_version_that_has_lost_is_given_to_nobody_from_before_a_gap` in `crates/proto/tests/venue/strays.rs`, `a_batch_that_fills_the_gap_does_not_lead_to_another_version_with_the_same_end` in the store, and a case in `tests/cases/versions.py`.
