# 13.1: `propose from` brings back a signer, an anchor or a site that the proposal has taken away

The third tester of the operator's tools, a model, found it. Its grade is Promise.

## The promise

docs/rosters.md says that `propose from` keeps the changes that the proposal already has.

## How it shows

A proposal replaces one signer. A file from `export --editable`, in which only the threshold was edited, is then added with `propose from`. Every
command exits with 0, and the enacted roster has the old signer again, and not the new one. In the same way, a file that edits one anchor brings back
another anchor, or the whole site, that `propose unvouch` had taken away. The list of changes shows the outcome, but nothing says that a change was
dropped. This is what is left of bug 9.25.

## The cause

`Change::has_the_subject_of` in crates/roster/src/change.rs knows neither `SetSigners` nor `DropPrefix`, so `Open::with_file` in
src/commands/operate/proposing.rs does not compare those. `takes_back` compares a list whole, so a list of anchors that differs in anything else
passes.

## The fix

Both know those changes now, and compare each anchor and each signer by itself. A file is also refused if it brings back, with any value, a fact that the proposal has taken away.
`a_file_does_not_bring_back_a_signer_an_anchor_or_a_site_that_the_proposal_has_taken_away` in tests/operate/proposals.rs shows it.
