# 9.25: A second change of rule takes back the first, in one proposal

The second tester of the operator's tools, a model, found it. Its grade is Promise.

## The promise

docs/rosters.md says that `propose from` keeps the changes that the proposal already has.

## How it shows

One rule is changed by `export --editable`, an edit and `propose from`. A second rule is changed in the same way. Every command exits with 0, and the
roster that is enacted has the first rule at its old value. The list of changes shows that value, but nothing says that a change was dropped. This is
what is left of bug 9.4.

## The cause

`Open::with_file` in src/commands/operate/proposing.rs adds whole changes, and `SetRules` carries every rule, so the later one overwrites the
earlier. By reading, `SetPrefix` does the same: a file that edits one fact of a site brings back another that the proposal has taken away.

## The fix

`propose from` now refuses a file that gives a rule, a site's fact or a member's place its old value again, where the open proposal has changed it. Merging the two would have guessed at what was meant.

`a_second_file_does_not_take_back_a_rule_that_the_first_has_changed` in tests/operate/proposals.rs fails without it, and the tester's script passes.
