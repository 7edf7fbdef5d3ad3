# 9.1: A node with a new disk does not come back once its key or address has changed

The tester of the operator's tools, a model, found it. Its grade is Stuck.

## The promise

docs/running-a-node.md says to replace a disk by starting with an empty `data_dir`, and to back up only the key and the config. docs/guarantees.md
promises that every node catches up once the faults end. Neither case in which docs/rosters.md says that a node cannot catch up by itself applies.

## How it shows

A member changes its key by the four steps of docs/rosters.md, and another member submits the rosters. Any time later its disk is replaced. The node
then exits with "venue.toml has no member with the key in node.key", and `validate` advises `evencast join`. After a signed move (MOVE=1) it is worse:
the node binds its old address, says "catching up" for good, and `validate` says that its files are valid. The control, in which the member itself
submits, passes. For the change of key this is new in 0.3.0, since `rekey` in 0.2.0 wrote the change into the member's own venue file.

## The cause

A roster that comes from peers is kept only in `data_dir/rosters.toml` (`Succession::keep` in crates/node/src/succession.rs), so the venue file stays
at the roster with which the member joined. `Rekeying::finish` in src/commands/operate/rekey.rs overwrites the only key that this file lists, and does
not bring the file up to date. `assemble` in crates/node/src/start.rs needs its own key and address from that file before it can ask any peer.

## The fix

`rekey --finish` brings the venue file up to date before it replaces the key. A node that starts with another key or address than its venue file has rewrites
that file. The shipped unit keeps it from doing so, and runs `venue export` on the file before each start instead. That line has not been run under systemd.

The test is `a_member_that_has_moved_or_changed_its_key_comes_back_from_an_empty_disk` in `tests/operate/signers.rs`.
