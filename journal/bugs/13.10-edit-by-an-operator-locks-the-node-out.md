# 13.10: An edit by an operator who is not root leaves a file that the node cannot read

The third tester of the operator's tools, a model, found it. Its grade is Promise.

## The promise

docs/posts.md says that `posts revoke` stops the post's batches within a second.

## How it shows

The node and its operator are two users of one group. That group may write the config's directory, and `posts.toml` has the mode 660. The operator runs
`posts revoke`, which says "revoked" and exits with 0. The file now belongs to the operator's own user and group, so the node cannot read it, and keeps
the post. `evencast posts` does say so. By reading, the node would not start again, and the venue file goes the same way. The package's own layout, in
which root edits these files, is not affected.

## The cause

`replace` in crates/config/src/file.rs sets the owner and the group in one `fchown`, and passes over its failure. A user may not give a file away, so
the group is not set either, although that alone would be allowed.

## The fix

The group and the owner are set one at a time. If the file is not for all to read, and neither its owner nor the group that reads it can be kept, the edit fails and changes nothing.
At first the group alone decided, which kept a node from replacing its own files (17.2). So an owner who is outside the file's group can still edit that group away.
`crates/config/tests/owners.rs` shows it, when it runs as root.
