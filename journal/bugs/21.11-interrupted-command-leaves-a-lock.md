# 21.11: The lock that an interrupted command leaves makes another user's commands fail

The fifth tester of the operator's tools, a model, found it. Its grade is Stuck. The fix of [13.6](13.6-any-reader-can-lock-a-node-out.md) caused it.

## The promise

The fix of 13.6 says that `.evencast.lock` is there only while a command runs, and its code that one which a crash has left holds nobody up.

## How it shows

The node's user owns the config's directory, and the operators' group, which that user is not in, may write it. An operator's `propose requests` gets Ctrl-C, and leaves the lock's file. `posts revoke` as the node's user then
fails with "posts.toml: Permission denied", which names the wrong file. By reading, that lasts until the file is deleted, or root or an operator runs a command there. Root is not affected, and so nor is the package's own layout.

## The cause

A signal does not run `DirectoryLock::drop` in crates/config/src/lock.rs. `open` there cannot give the file to the directory's owner unless it is root, so that owner may not open it. `lock_directory_of` blames the file that was to be edited.

## The fix

A user who cannot give the lock's file to the directory's owner and group now admits both by an access list. On a file system with no such lists, the error names the lock's file and says where it came from.

`the_lock_that_one_writer_of_a_directory_has_left_lets_in_the_others_and_nobody_else` in crates/config/tests/owners.rs shows it, when it runs as root. The tester's script passed.
