# 215.1: The first `prune` after an upgrade can delete the new snapshot (open, no test in CI)

A model found it by reading the fix of [188.2](188.2-keep-deletes-the-last-trusted-snapshot.md), and showed it on real daemons.

**How it showed.** A folder held eight snapshots with no label, as release 0.5.0 leaves them. `snapshot attest --keep` added a ninth, whose hash was the lowest, and deleted it at once. All four firms attested it, and `restore` said that no node has it. It showed in 3 of 3 runs. The control, with the highest hash, passed in its one run.

**The cause.** `Folder::open` labels the older files with the new snapshot's block, so the hash decides which of the nine counts as old. That is the new one in one case of nine. By reading, Python does the same.

**A fix** would sort spared labels before the others of their block.

**The test** is [the script](../../tests/open_bugs/b3operator_finds/prune-deletes-the-new-snapshot.py).
