# 21.2: With no signers, a revoked key comes back under another id

The fifth tester of the operator's tools, a model, found it. Its grade is Hole.

## The promise

docs/running-a-node.md says that a node refuses a venue file "that brings back a key which has been revoked or rotated away".

## How it shows

A member's stolen key is revoked. The member is then removed and added again, as the victim of a thief must be once it is barred, and the keeper takes the key from its first admission.
`venue add` and `validate` pass the file, and nodes that saw the revocation take it. An order under the revoked key is then confirmed. A venue with signers refuses that key.

`tests/open_bugs/operator_finds/revoked-key-comes-back-under-a-new-id.py` shows it.

## The cause

`Seats::check` in crates/config/src/seats.rs compares a member's keys only with the ended keys of its own id, and does not look at a new id at all. By reading, one member's
ended key can also be given to another by `revoke` or `rotate`.
