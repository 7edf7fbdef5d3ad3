# 28.7: Once a thief has gone to the ceiling, one unfinished start stops the new holder for good

The eighth core tester, a model, found it. Its grade is Stuck, and it is fixed. It is a way round the fix for [a thief's number near 2^53](leads-in-the-core.md#a-thiefs-number-near-253).

## The promise

A thief cannot use up the new holder's numbers (docs/guarantees.md), and once the faults end every node takes orders again (D15).

## How it shows

In a venue of five, the thief of node 1's key edits one frame of its own log, so that the unchanged daemon opens just below the ceiling. The key is revoked, and the new holder starts and trades above that.
Later it restarts, and is stopped between its witnesses' promises and its opening. With one witness down, that window is 0.4 s. At its next start, with every node up, it was still `catching_up` after a minute, in three runs of three.
If the thief made no edit, or if that start finishes, all is right.

The tester showed it with a script on real daemons, which passes with the fix.

## The cause

`Witnesses::handle_timeout` in crates/proto/src/confirm/witnesses.rs caps every promise that it tries to outbid at `highest_to_clear`, which is the revoked key's ceiling. All of the new holder's own promises lie above that.
So a promise that no opening followed is never outbid: the proposal stays one jump above the chain's end, and the witnesses want one jump above their promise. By reading, no restart cures it, and only another revocation does.

## The fix

The cap is now 2^28 above the old ceiling or the member's own last number, whichever is higher. That is room for some hundreds of unfinished starts in a row, and false witnesses can still use up only that much at each start.

**Test.** `a_new_holder_above_its_thiefs_ceiling_outbids_the_promises_of_its_own_unfinished_starts` in `crates/proto/tests/venue/thieves.rs`.
