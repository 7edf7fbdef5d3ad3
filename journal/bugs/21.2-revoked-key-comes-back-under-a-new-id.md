# 21.2: With no signers, a revoked key comes back under another id

The fifth tester of the operator's tools, a model, found it. Its grade is Hole.

## The promise

docs/running-a-node.md says that a node refuses a venue file "that brings back a key which has been revoked or rotated away".

## How it shows

A member's stolen key is revoked. The member is then removed and added again, as the victim of a thief must be once it is barred, and the keeper takes the key from its first admission.
`venue add` and `validate` pass the file, and nodes that saw the revocation take it. An order under the revoked key is then confirmed. A venue with signers refuses that key.

## The cause

`Seats::check` in crates/config/src/seats.rs compares a member's keys only with the ended keys of its own id, and does not look at a new id at all. By reading, one member's
ended key can also be given to another by `revoke` or `rotate`.

## The fix

A node now refuses a file that gives any ended key to any member. A member that held the key already, in a file that an earlier release took, keeps it.

`a_revoked_key_does_not_come_back_under_another_id_and_no_edit_writes_such_a_file` in crates/config/tests/in_force.rs shows it. The tester's script passed.
