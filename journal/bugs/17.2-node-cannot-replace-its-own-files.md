# 17.2: A node cannot replace a file that it owns, if the file has another group and the mode 640

The fourth tester of the log, a model, found it. Its grade is Promise. The fix of 13.10 caused it.

## The promise

A node keeps the newest roster in its `data_dir`, and docs/running-a-node.md says that a node can start on a copy.

## How it shows

Root restores a node's folder with `cp -r` under a umask of 027, and runs `chown -R USER` on it. The files now belong to the node's user and to root's group. The node starts, but
cannot keep any later roster. Its `roster_alarm` says "left unchanged: this user cannot keep its owner and group, so run this as root". Before the fix of 13.10, it kept them.

By reading, the node's file `members` and the cursor of `subscribe --cursor` go the same way, since the same function replaces them.

## The cause

`keep_readers` in crates/config/src/file.rs fails if the group may read the file and cannot be kept, even when the writer is the file's owner and its only reader.

## The fix

A writer that keeps the file's owner may always replace it. The last case in `crates/config/tests/owners.rs` shows that, and the tester's script passed.
