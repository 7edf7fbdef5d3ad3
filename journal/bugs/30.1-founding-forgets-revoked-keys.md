# 30.1: Once a venue has named signers, a key that it had revoked before comes back unremarked

The seventh tester of the operator's tools, a model, found it. Its grade is Hole.

## The promise

docs/rosters.md says that `propose from` "never brings back a member's old key", and that `review` exits with 1 if a proposal brings back a key that was expelled.

## How it shows

A venue with no signers revokes a member's stolen key, and later names signers. `propose from` is then given a list of members that still has the stolen key. It proposes that key for the member.
`review` exits with 0 and gives no warning, every node takes the roster, and an order under the stolen key is confirmed. Before the founding, every node would have refused that key. If the key is revoked after
the founding, `propose from` passes over it.

## The cause

The founding keeps the key in its `departures`. But `Terms::new` in crates/roster/src/terms.rs starts `withdrawn` empty, and `Chain::suspicions` looks only at key spans. A node also deletes its file `members` at the founding.
By reading, `propose revoke` and `propose requests` take that key too. A signed chain may already hold such a change, so the rule belongs where a roster is made, and not where one is loaded.

## The fix

`propose from` passes over a key that the founding's `departures` names, as it does over one that the signers have withdrawn. `Chain::preview`, which every command that proposes, reviews, signs or submits goes through,
refuses any change that gives such a key to a member. Loading does not, so a chain that holds one already still opens.

A member that was removed before the founding leaves no key in `departures`, so its key can still be admitted under a new id, as it could before the founding.

`a_key_that_was_revoked_before_the_founding_is_in_no_new_roster` in crates/roster/tests fails without the fix. The tester's script passed.

## Keys that end before the founding

`venue remove` noted no key. Nor had `venue revoke` since 0.4.0, so the first fix covered only files of 0.3.0. Both now add the key to `departures`, which every release since 0.3.0 reads. Until the founding, whoever edits the file can still add that key, as they can any other. After it, a member that left needs a new key to come back.

`a_key_that_ends_before_the_founding_is_noted_so_that_no_roster_brings_it_back` in `crates/config/tests/files.rs` fails without the fix.

## State

It is fixed. A key that an earlier release removed is in no file, so nothing can know it.
