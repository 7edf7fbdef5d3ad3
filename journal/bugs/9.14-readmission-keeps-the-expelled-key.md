# 9.14: One proposal can expel a key and bring it back, and `review` does not say so

The tester of the operator's tools, a model, found it. Its grade is Hole.

## The promise

docs/rosters.md says that `review` exits with 1 if the proposal brings back a key that was expelled. CHANGELOG.md says that a barred member, even a
thief's victim, must be removed and admitted under a new id.

## How it shows

The member runs `join` again, which keeps its key, and so the stolen one. The signers put `propose remove` and `propose requests` in one proposal. The
key gets a new seat with no bar, and `review` exits with 0. Under the old name the only warning is about the name, which the signers expect. Made as
two rosters, the same changes draw the warning about the key.

## The cause

`Chain::suspicions` in crates/roster/src/suspicions.rs takes the ended keys from the roster in force, and so misses those that the proposal itself
ends.

## The fix

The ended keys are taken from the roster as the proposal would leave it.

The test is `a_key_that_one_roster_both_expels_and_admits_is_flagged` in the roster crate.
