# 30.2: With no signers, a node that came after a revocation takes the revoked key back

The seventh tester of the operator's tools, a model, found it. Its grade is Hole. It is what the fix of [13.4](13.4-old-file-ends-a-members-present-key.md) had to leave, when no file named a revoked key.

## The promise

docs/running-a-node.md says that a node refuses a venue file "that brings back a key which has been revoked or rotated away". The README's known issues name no exception.

## How it shows

A key is revoked, and another node then gets a new disk. It runs on the right file, whose `departures` names the revoked key. The file from before the revocation is then handed out by mistake. Other nodes refuse it,
but this one takes it, and so trusts the stolen key again. When the right file is put back, it refuses that as out of date, and keeps the stolen key until its `members` is deleted.

## The cause

`Seats::with` in crates/config/src/seats.rs learns ended keys from `former_keys`, but not from the keys in `departures`. By reading, `venue revoke` and `venue add` on a keeper's own machine do not look there either,
so they write a file that gives a member a key which the same file names as ended.

## The fix

A node remembers every key that a file of its venue has named in `departures`, in a new field of `members` that may be missing. `venue add`, `rotate` and `revoke` refuse such a key on any machine.

`a_revoked_key_comes_back_neither_by_an_edit_nor_at_a_node_that_came_later` in crates/config/tests/in_force.rs fails without the fix. The tester's script passed.
