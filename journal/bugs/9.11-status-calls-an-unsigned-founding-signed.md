# 9.11: `status` says "signed" of a roster that nobody has signed

The tester of the operator's tools, a model, found it. Its grade is Wrong.

## The promise

docs/rosters.md says that a venue from release 0.2.0 has an unsigned founding until its first change is signed, and `status` is where an operator sees
whether the roster is signed.

## How it shows

In such a venue `status` prints "roster number 0, signed", while `validate` beside it says "roster 0, which nobody has signed".

`tests/open_bugs/operator_finds/status-calls-an-unsigned-founding-signed.py` shows it.

## The cause

`render` in src/commands/operate/status.rs calls every numbered roster signed.
