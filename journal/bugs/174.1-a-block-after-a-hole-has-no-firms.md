# 174.1: The block after a hole has no changes and no firms

A model found it in [the last check](../final-check-of-0.5.0.md), on real daemons.

A node that is away for longer than its peers keep blocks has a hole in its tape. `with_members`, in crates/api/src/tape.rs, works out a block's changes from the roster of the block before, so it leaves them out of the first block after the hole. The binary stream sends the changes and the firms in one frame (`Members::of` in crates/client/src/tape/members.rs), so that block's orders also come with no firm, but for writers' orders. Every other node gives that block with both.

No field has a false value, and the block's hash and orders are right. But an engine that starts at exactly that block and node stops, as the example book does, or else counts those orders under no firm.

**A reader can meet such a block with no `too_old`.** Once, among 15 nodes with logs of 2 MiB, a reader had block 448 when every node lost its power. Its node restarted twice, and then gave it block 449 with no changes, though that block revoked a key. So the node could not read block 448 then. Whether it had lost that block and not yet fetched it again, or had retired it, was not traced.

`tests/cases/series.py --nodes 4 --mib 1`, with faults of disks and processes, showed it at three holes in seven minutes. The checker reports it as OneTape, and as Changes if no `too_old` came first.

**It needed no lasting hole.** Testers, who were models, later showed it at the oldest block of a joiner or a new disk, which is the very block that `too_old` names. They also showed it after a minute's absence: a node that has leapt fetches the earlier blocks backwards, and gave the first of each step before it had the one before. That is probably what happened to block 449.

**Fix.** A reader of orders starts at a block only once the node knows the roster before it. `roster_before`, in crates/api/src/roster_before.rs, takes that from the block before, from a checkpoint, or from a hole that has the same roster on both sides. Otherwise the reader waits for a block that is awaited, is told `unreadable` of one that cannot be read, and is told `too_old` with the next block of one that is gone. Every `too_old` that such a reader gets names a block that can be served. [The options](../no-guessed-firms.md) have the cost.

**Tests.** `the_block_after_a_hole_comes_with_its_firms_and_changes` in crates/api/src/tape.rs, the two in roster_before.rs, and the cases in tests/cases/firms.py. The series' checker no longer excuses a block without changes.
