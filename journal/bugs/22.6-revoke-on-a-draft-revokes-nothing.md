# 22.6: `venue revoke` beside a running node exits with 0 on a draft, which that node refuses

The sixth tester of the operator's tools, a model, found it. Its grade is Hole. It is a way round the fix of 21.1, and no regression. It takes a slip, since the manual says to name signers in a copy.

## The promise

The fix of 21.1 says that an edit beside a node's config writes nothing if the node would refuse the file.

## How it shows

`venue signers` is run on a running node's own file, as it was in release 0.2.0. That exits with 0, and leaves a draft on which the node would not start. While the founding waits for its signatures, a stolen key is revoked there, and the file is handed out.
The command says that the member "has only the new key", calls the file a draft in its last line, and exits with 0. Every node refuses the file, and the revoked key's orders are still confirmed.

## The cause

`save` in crates/config/src/edit.rs calls `judge`, and not `Venue::check_in_force`, which a start calls too. By reading, it passes an unsigned file under `signed_only` in the same way.

## The fix

No edit writes a draft into the venue file of a node that has run, so `venue signers` there says to use a copy. `no_edit_leaves_a_draft_for_a_node_that_has_run` in crates/config/tests/in_force.rs shows it. The tester's script passed.
