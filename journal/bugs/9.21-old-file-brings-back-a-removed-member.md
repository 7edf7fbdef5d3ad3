# 9.21: An old venue file brings back a member that was removed

The second tester of the operator's tools, a model, found it. Its grade is Hole.

## The promise

docs/running-a-node.md says that a node refuses a venue file that drops an id from `retired_ids`.

## How it shows

In a venue with no signers, a member is removed, and every node takes that file. The file from before is then put back, as by a restore. `validate`
calls it valid, running nodes take it, and the expelled member has orders confirmed again. The same old file is refused if it brings back a revoked
key.

`tests/open_bugs/operator_finds/old-file-brings-back-a-removed-member.py` shows it.

## The cause

`Seats::check` in crates/config/src/seats.rs misses a retired id only if no member has it. `Seats::with` keeps the holder of a retired id as it was,
with no mark that it has left and none of its keys ended, so the old entry passes. An id that was retired before the node saw its holder passes for
any firm.
