# 188.2: `keep` deletes the only snapshot that the clerks attest (open, no test in CI)

A model found it while [testing the operator's tools](../testing-the-operators-tools.md), on release 0.5.0. [A script](../../tests/open_bugs/operator_finds/keep-deletes-the-last-trusted-snapshot.py) shows it.

`restore` promises the newest snapshot that over a third of the clerks attest, from the last two busy hours. All four firms attested one, and three of their engines then stopped. The engine beside the archive kept eight more, which takes four minutes at the manual's pace. That deleted the attested one, so `restore` failed for the very engines that needed it. No later snapshot can be attested until another engine has replayed the tape from block 0, which an archive that has dropped old history cannot give.

It showed in 3 of 3 runs. All 3 controls passed, with seven more snapshots.

**The cause.** `Snapshot::keep`, in crates/client/src/snapshot.rs, keeps the eight files that were modified last, whoever attests them. Python's `keep` does the same. An engine that differs from the others thus also deletes every good snapshot. In one run with eight files dated ten minutes ahead, as after a step of the clock, `keep` deleted the file that it had just written, and `restore` gave an older one.

**A proposed fix.** Delete a snapshot only once a later one that is kept has been attested by enough clerks, and order the files by their blocks.
