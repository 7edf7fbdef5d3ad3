# 9.13: A late founder's request lowers the threshold that the founding asked for

The tester of the operator's tools, a model, found it. Its grade is Promise.

## The promise

docs/rosters.md says that `propose requests --threshold` asks for more than a majority, and that running `propose` again adds to the same proposal.

## How it shows

Four signers are proposed with `--threshold 4`. A second `propose requests` adds a fifth, and the threshold becomes 3. The new figure is in the list
of changes, but nothing says that it has fallen.

## The cause

`Open::with_requests` in src/commands/operate/proposing.rs goes back to `majority_of` whenever the set of signers changes.

## The fix

A late request can raise the threshold, and never lowers it.

The test is `a_late_founder_does_not_lower_the_threshold` in `tests/operate/proposals.rs`.
