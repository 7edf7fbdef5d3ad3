# 9.24: A node whose log is replaced by a copy while it runs accepts orders, and loses them

The second tester of the operator's tools, a model, found it. Its grade is Loss.

## The promise

docs/log-format.md says that a node refuses orders within a second if the files of its log are deleted or moved while it runs. docs/guarantees.md
says that an accepted order is on the disk of its publisher.

## How it showed

A copy of the log is unpacked over a running node with `tar`, which deletes each file and makes a new one of that name. The node stays healthy, and
goes on writing to the deleted file. An order that it accepts while its peers are away is gone after a clean restart, with no `gap` or `abandoned`.
Its promises and acknowledgements go to that file too. This is what is left of bug 1.5.

## The cause

`Segment::is_gone` in crates/store/src/segment.rs and `Directory::is_gone` in directory.rs ask only whether something has the name. They do not ask
whether it is the file that is open, as its device and inode would show.

## The fix

The writer compares the device and inode of each name with those of the open file. `cp` keeps the inode and cuts the file instead, so before each commit it also checks that the
file is as long as it should be. That costs two more calls of `fstat` for each commit.

`a_log_that_is_deleted_makes_nothing_durable` in `crates/store/src/tests/retention.rs` shows it.
