# 22.2: `propose from` an export that has been used once undoes a later roster

The sixth tester of the operator's tools, a model, found it. Its grade is Promise. It is a way round the fix of 21.5, and no regression.

## The promise

docs/rosters.md says that `propose from` refuses an export that would undo a later roster. The fix of 21.5 allows one file to be edited twice.

## How it shows

An exported file changes a last link from 500 to 2,400 us, and is enacted. A later roster corrects the link to 100. A rule is then edited in the first file, and it is proposed again. The proposal restores the 2,400 us,
and both `propose` and `review --no-probes` exit with 0, with no warning. A rule that the file once set, and that a later roster changed, comes back in the same way.

## The cause

`Open::with_file` in src/commands/operate/proposing.rs refuses only a return to a value of the roster that was exported. It does not look at the rosters between that one and the newest.

## The fix

An export may not go back to any roster since its own. `a_file_that_was_enacted_once_undoes_no_later_roster` in tests/operate/proposals.rs shows it. The tester's script passed.
