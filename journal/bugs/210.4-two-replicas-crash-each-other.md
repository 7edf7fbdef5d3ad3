# 210.4: Two replicas that keep snapshots in one folder crash each other

A tester, a model, found it on 8faa7a69. One of two replicas died with `FileNotFoundError` within 2 to 36 snapshots.

**Cause.** `keep` wrote through the fixed name `ENGINE.draft`, in Rust and Python, and failed on an old file that the other had just deleted. The book's own snapshot had a fixed draft too.

**Fix.** `keep` draws its draft's name, passes over files that have gone, and deletes drafts that a crash left an hour ago. A lock would leave no drafts, but a frozen replica would then stop the other. The book does take a lock for its own file, since it can skip a save.

**Tests.** `test_two_replicas_may_save_to_the_same_places`, and `crates/client/tests/keep.rs`.
