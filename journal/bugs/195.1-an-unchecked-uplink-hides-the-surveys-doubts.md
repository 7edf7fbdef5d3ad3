# 195.1: An unchecked uplink hides every doubt of the survey

**Found by** a model that [read the changed tests](../tests-after-the-guards.md). Nobody has seen it in a run.

**How it showed.** In a venue with unlisted members, a node that could not check its uplink named only that doubt, which can last for good. Operators heard nothing of the survey's doubts, and the rehearsal took such a node for as fair as it can show.

**Cause.** `trouble` in crates/estimator always gave the listed estimator's doubt first.

**Fix.** The unchecked uplink now comes after the survey's doubts too.

**Test.** The rehearsal now also demands that such a node has ended its survey. Its 80 tests pass. No test is known to fail without the fix.
