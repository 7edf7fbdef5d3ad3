# 55.3: Damage to a long run of fetched batches crashes the node

[The tape's long record](../tape-record.md), by a model, found it once at 7db20e07. Its grade is Crash, and it is fixed.

**How it shows.** A node with a damaged log aborts, because its core thread has overflowed its stack.

**Cause.** There was no backtrace, so we listed the cycles in the binary's call graph. Only one had a depth that grows with the data. A read backwards that begins in a gap calls itself for the next end that the index knows, and the index knows the end of every batch that was fetched back.
Each call took 1.1 KB, so about 1,900 lost batches in a row were enough. The test below makes the same overflow, though nothing proves that the record's was this one.

**Fix.** It is a loop.

**Test.** `a_read_backwards_passes_thousands_of_refills_that_damage_has_taken` in `crates/store/src/tests/refills.rs`.
