# 188.2: `keep` deletes the only snapshot that the clerks attest

A model found it while [testing the operator's tools](../testing-the-operators-tools.md), on release 0.5.0.

`restore` promises the newest snapshot that over a third of the clerks attest, from the last two busy hours. All four firms attested one, and three of their engines then stopped. The engine beside the archive kept eight more, which takes four minutes at the manual's pace. That deleted the attested one, so `restore` failed for the very engines that needed it. No later snapshot can be attested until another engine has replayed the tape from block 0, which an archive that has dropped old history cannot give.

It showed in 3 of 3 runs. All 3 controls passed, with seven more snapshots.

**The cause.** `Snapshot::keep`, in the Rust library, kept the eight files that were modified last, whoever attests them. Python's `keep` did the same. An engine that differs from the others thus also deletes every good snapshot. In one run with eight files dated ten minutes ahead, as after a step of the clock, `keep` deleted the file that it had just written, and `restore` gave an older one.

**The fix.** `keep` has no node to ask, so it now deletes only what is older than `restore` searches. `prune` reads the tape, and leaves the last eight and the newest that the clerks attest. Both go by blocks, and not by the files' times. [The decision](../starting-an-engine-late.md#which-snapshots-stay) has the options.

**What it costs.** A program that never calls `prune` keeps about 240 snapshots at the manual's pace. While too few clerks attest, each `prune` reads the tape back to the ninth snapshot.

**The tests** are `test_the_newest_attested_snapshot_stays_however_many_follow_it` and `test_keep_alone_deletes_only_what_is_too_old_to_restore`, in clients/python/tests/test_engines.py.
