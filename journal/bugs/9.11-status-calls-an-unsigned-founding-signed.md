# 9.11: `status` says "signed" of a roster that nobody has signed

The tester of the operator's tools, a model, found it. Its grade is Wrong.

## The promise

docs/rosters.md says that a venue from release 0.2.0 has an unsigned founding until its first change is signed, and `status` is where an operator sees
whether the roster is signed.

## How it shows

In such a venue `status` prints "roster number 0, signed", while `validate` beside it says "roster 0, which nobody has signed".

## The cause

`render` in src/commands/operate/status.rs calls every numbered roster signed.

## The fix

`status` says of roster 0 that nobody has signed it.

The test is `status_does_not_call_a_founding_of_the_second_release_signed` in `tests/operate/upgrade.rs`.
