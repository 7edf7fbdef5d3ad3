# 41.1: The tape can lack a confirmed order, or hold an abandoned one

The tape's authors stated it as a limit in docs/tape.md. [A second reader](../tests-second-reading.md), a model, filed it, because a trader gets a wrong answer. Its grade is Loss, and it is fixed.

**Cause.** Witnesses confirm an order and clerks make it final, and neither waits for the other. When a publisher opens anew, the ledger does not look back for the batches that the opening builds on, since one that nobody had could stop the tape for good.
A desk holds the opening back until those are final, but only for 10 s.

**Test.** `an_opening_brings_the_batches_that_it_builds_on` in `crates/tape/tests/rules/chains.rs` is expected to fail. It shows the ledger's part alone, and was a passing test until that rule changed.

**Since [the tape decides](../one-answer.md).** An order is confirmed only when it is final, and an opening attaches only to the head. That test now passes.
