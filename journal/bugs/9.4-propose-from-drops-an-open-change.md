# 9.4: Changing a rule drops the other changes of an open proposal

The tester of the operator's tools, a model, found it. Its grade is Hole.

## The promise

docs/rosters.md says of `venue propose`: "Run it again to add more changes to the same proposal". Its way to change a rule is `export --editable`, an
edit, and `propose from`.

## How it shows

A proposal replaces a signer whose key is stolen, and takes back a false last link. The operator then adds a change of rule by the manual. Every
command exits with 0, and the proposal now holds only the rule: the other two changes are gone with no word. In the other order all three stay. Bug
4.4 showed this for a revocation, which is kept now, but no other kind of change is.

## The cause

`export` in src/commands/operate/venue.rs writes the roster in force, without the open proposal. `Open::with_file` in
src/commands/operate/proposing.rs takes the difference from the terms that the open proposal would set, so it adds the reverse of each open change,
and `Chain::propose` cancels the pairs.

## The fix

`propose from` compares its file with the roster in force, and adds whatever the proposal lacks. So a second file can no longer take a change back; delete
the proposal for that.

The test is `a_file_adds_to_an_open_proposal_and_undoes_none_of_it` in `tests/operate/proposals.rs`.
