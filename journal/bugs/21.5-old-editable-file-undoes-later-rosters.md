# 21.5: `propose from` an older export brings back an expelled signer, and `review` exits with 0

The fifth tester of the operator's tools, a model, found it. Its grade is Promise.

## The promise

docs/rosters.md gives `export --editable` and `propose from` as the way to change the rules, and says that `review` exits with 1 if a proposal brings back a key that was expelled.

## How it shows

A file is exported, and one rule in it is edited. Before it is proposed, another roster replaces a signer and admits a member. `propose from` then also removes that member, which retires its id for good, and
puts the expelled signer in its successor's place. Both it and `review` exit with 0, with no warning. The list of changes does show both, but it calls the expelled key "the new signer". That key
must sign, as its thief gladly would. If no signer has changed, nothing else stands in the way.

## The cause

`write_draft` in crates/config/src/signed.rs does not record which roster it exports, so `Open::with_file` in src/commands/operate/proposing.rs takes every difference from the roster in force
for an edit. The fixes of 9.25 and 13.1 guard only the open proposal. `Chain::suspicions` in crates/roster/src/suspicions.rs looks at members' ended keys, and not at signers'.

## The fix

An editable export names its roster in a comment, and `propose from` refuses one that would take back any part of a later roster. My first rule refused every older file, and broke the honest use of editing one file twice. `review` also fails on a new signer whose key an earlier roster expelled, however it got into the proposal.

`a_file_that_was_exported_before_the_newest_roster_undoes_none_of_it` in tests/operate/proposals.rs shows it. The tester's script passed.
