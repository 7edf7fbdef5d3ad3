# 21.1: `venue revoke` exits with 0 on a file that the node refuses, and revokes nothing

The fifth tester of the operator's tools, a model, found it. Its grade is Hole.

## The promise

docs/rosters.md says that `venue` commands beside a node's config start from the newest roster that it has heard of. The fix of [4.1](4.1-cut-venue-file.md) says that every command
reads the roster in force, so that the node accepts what a command passes.

## How it shows

A venue with no signers admits a fourth member. One node's venue file is later restored from an older backup, and the node refuses it. Its operator runs `venue revoke` beside the
node's config. That says that the member "has only the new key", and exits with 0. Every node that is handed the file refuses it, and the revoked key's orders are still confirmed.
Only `status`, `validate` and the logs say that the file is not in force.

## The cause

`Args::run` in src/commands/operate/venue.rs hands `Action::Edit` only the path. `VenueEdit::open` and `save` in crates/config/src/edit.rs judge the file by itself, and never
ask the node's `members` or `rosters.toml`, before the edit or after it. By reading, so do `remove`, `rotate` and the other edits. An edit that itself makes a file which nodes refuse
passes too, such as a second `revoke` that names the first key, and so does an edit of the file from before a venue was given signers.

## The fix

An edit beside a node's config now judges the file that it is about to write as that node would, by the same function as a start, and writes nothing if the node would refuse it. An edit that mends such a file still passes.
Where no node is at hand, as on a keeper's own machine, there is nothing to ask.

`a_revoked_key_does_not_come_back_under_another_id_and_no_edit_writes_such_a_file` in crates/config/tests/in_force.rs shows it. The tester's script passed.
