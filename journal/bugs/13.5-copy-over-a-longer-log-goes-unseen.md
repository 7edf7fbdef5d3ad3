# 13.5: A copy that is unpacked over a running log goes unseen, unless it has the last segment's name

The third tester of the operator's tools, a model, found it. Its grade is Loss.

## The promise

docs/log-format.md says that a node refuses orders within a second if the files of its log are replaced while it runs. docs/guarantees.md says that an
accepted order is on the disk of its publisher.

## How it shows

A node has started on a new disk, and its log has more than one segment. A copy of its former log is unpacked over it with `tar`. That replaces
`identity`, `checkpoint` and the first segment, but not the segment that is being written. The node still says `disk_ok`. An order that it accepts
afterwards, while its peers are away, is gone after a clean restart. This is what is left of bug 9.24.

## The cause

`Directory::is_gone` in crates/store/src/directory.rs asks only whether some file is called `identity`, and `Writer::tick` in writer.rs checks only
the last segment. The identity now holds another salt, so at the next start every frame that this process wrote has a wrong checksum.

## The fix

The log keeps `identity` open. Twice a second it checks that the name still leads to that file, and that the file says what it did. That costs the writer's thread one small read.

`a_log_that_is_deleted_makes_nothing_durable` in `crates/store/src/tests/retention.rs` shows it, for a file that is replaced and for one that is overwritten.
