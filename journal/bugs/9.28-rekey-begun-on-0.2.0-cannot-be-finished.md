# 9.28: A change of key that was begun on release 0.2.0 cannot be finished by the manual

The second tester of the operator's tools, a model, found it. Its grade is Promise.

## The promise

CHANGELOG.md provides for a member that has run `venue rekey` before the upgrade, and says to drop the step that moved the new key into place.

## How it shows

On 0.2.0 a member runs `venue rekey new.key`, and the venue is upgraded before it moves that key. `rekey new.key` then says that the member has two
keys, and to use `--finish`. That fails with "node.key.after-6e4395c2: No such file or directory", and takes no file. The node trades on with its old
key. Moving the new key into place by hand works, but nothing says so. The first tester of these tools had this as a lead.

## The cause

`Rekeying::finish` in src/commands/operate/rekey.rs looks for the new key only under the name that `begin` gives it, and `begin` refuses a member
with two keys before it looks at the file that it was given.

## The fix

`venue rekey FILE` now takes a key that the roster already lists as the second, and puts it where `--finish` looks. `--finish` says so when the key is not there.

`a_change_of_key_is_finished_with_a_new_key_that_was_kept_elsewhere` in tests/operate/proposals.rs shows it. The tester's script failed before the fix, and passes.
