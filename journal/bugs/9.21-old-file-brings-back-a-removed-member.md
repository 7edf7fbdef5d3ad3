# 9.21: An old venue file brings back a member that was removed

The second tester of the operator's tools, a model, found it. Its grade is Hole.

## The promise

docs/running-a-node.md says that a node refuses a venue file that drops an id from `retired_ids`.

## How it shows

In a venue with no signers, a member is removed, and every node takes that file. The file from before is then put back, as by a restore. `validate`
calls it valid, running nodes take it, and the expelled member has orders confirmed again. The same old file is refused if it brings back a revoked
key.

## The cause

`Seats::check` in crates/config/src/seats.rs misses a retired id only if no member has it. `Seats::with` keeps the holder of a retired id as it was,
with no mark that it has left and none of its keys ended, so the old entry passes. An id that was retired before the node saw its holder passes for
any firm.

## The fix

A node now remembers which ids it has seen retired, and refuses a file that gives one of them a member.

`an_older_file_does_not_bring_a_removed_member_back` in crates/config/tests/in_force.rs fails without it, and the tester's script passes.
