# 72.6: Damage to the tape was found only when a reader met it

A reviewer of the journal, a model, listed it. Its grade is Loss, and it is fixed.

**How it would show.** A bit flips in a block that nobody reads. By the time somebody does, every source has retired that block.

**Cause.** Nothing but a client ever checked an old record.

**Fix.** Nodes and archives [scrub their files](../holding-the-tape.md), and fetch what is damaged.

**Test.** `damage_that_no_reader_meets_is_mended_before_the_other_copy_goes` in `crates/replica/tests/replicas/disks.rs`.
