# 22.8: `venue rekey --finish` leaves a key that the node cannot read, and that a group now can

The sixth tester of the operator's tools, a model, found it. Its grade is Stuck. It is the mistake of 21.6 in another place, and no regression.

## The promise

docs/rosters.md says that the new key goes in the old one's file, and that the node never stops trading for longer than a restart.

## How it shows

Root owns `node.key`, and the node's user reads it by an access list, as `setfacl -m u:evencast:r` makes one. Each step of the manual's change of key exits with 0. The node then fails to start, with "Permission denied", and the old key is gone.
The file's group, which could not read the old key, can read the new one, because the list's mask has become the group's rights. The package's own layout has no such list.

## The cause

`write_key_like` in crates/config/src/key.rs copies the owner and the mode, and not the access list, as `keep_readers` now does.

## The fix

The new key gets the old one's access list, by the function that edits use. `an_edit_and_a_new_key_keep_the_files_access_list` in crates/config/tests/owners.rs shows it. The tester's script passed.
