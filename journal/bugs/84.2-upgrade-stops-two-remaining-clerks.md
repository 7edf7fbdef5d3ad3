# 84.2: An upgrade stops a tape that two clerks of four keep

A tester, a model, found this in the fix of [73.7](73.7-one-false-clerk-forks-a-removal.md).

- **Promise.** Members "upgrade one at a time while the venue trades".
- **How it shows.** On release 0.4.0, two dead clerks of four are removed, and the rest keep the tape while their successors have yet to start. One of them is upgraded, and the tape stops. Starting the successors does not help. In one run the signers then restarted the tape, and it had all 213 confirmed orders.
- **Cause.** Two of four were a quorum, and are now stranded. The changelog's steps do not say to finish such a handover first.
- **Script.** A script showed it in 3 of 3 runs, and its control passed in 3 of 3.

## The fix

We first held that the upgraded clerk would have to vote in a quorum that one false clerk can fork. But that fork could only have begun before the two made their first block, under the old release. So [clerks that were enough for the last block go on](../seats-that-are-gone.md), if that block names the roster that left only them.

`two_clerks_of_four_go_on_from_a_block_of_theirs_that_names_the_others_removal` in `crates/tape` replaces the script.

## State

It is fixed.
