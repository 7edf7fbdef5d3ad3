# 9.25: A second change of rule takes back the first, in one proposal

The second tester of the operator's tools, a model, found it. Its grade is Promise.

## The promise

docs/rosters.md says that `propose from` keeps the changes that the proposal already has.

## How it shows

One rule is changed by `export --editable`, an edit and `propose from`. A second rule is changed in the same way. Every command exits with 0, and the
roster that is enacted has the first rule at its old value. The list of changes shows that value, but nothing says that a change was dropped. This is
what is left of bug 9.4.

`tests/open_bugs/operator_finds/second-file-undoes-a-proposed-rule.py` shows it.

## The cause

`Open::with_file` in src/commands/operate/proposing.rs adds whole changes, and `SetRules` carries every rule, so the later one overwrites the
earlier. By reading, `SetPrefix` does the same: a file that edits one fact of a site brings back another that the proposal has taken away.
