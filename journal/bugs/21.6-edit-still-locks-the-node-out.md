# 21.6: An edit can still leave a file that the node cannot read

The fifth tester of the operator's tools, a model, found it. Its grade is Promise. It is a way round the fix of [13.10](13.10-edit-by-an-operator-locks-the-node-out.md).

## The promise

docs/posts.md says that `posts revoke` stops the post's batches within a second.

## How it shows

In both of these layouts, `posts revoke` says "revoked" and exits with 0. The node can no longer read `posts.toml`, so it keeps the post, and it does not start again. `evencast posts` does say so.

- The node's user owns the file, and the operators' group, which the node is not in, may write it. An operator's edit makes the file that operator's.
- Root owns the file, and the node reads it by an access list, as `setfacl -m u:evencast:r` makes one. Root's edit drops the list. Root's `validate` still passes.

## The cause

`keep_readers` in crates/config/src/file.rs is content if it keeps a group that may read, and does not ask whether the former owner is in that group. `replace` copies the mode, and no access list.
By reading, the venue file goes the same way.

## The fix

An edit copies the file's access list. If it cannot keep the owner, it goes ahead only if that owner is in the group that it keeps, and otherwise changes nothing and asks for root.

crates/config/tests/owners.rs shows both, when it runs as root. The tester's script passed in both forms.
