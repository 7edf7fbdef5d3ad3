# 84.1: Two revocations stop a tape that awaits new clerks

A tester, a model, found this in the fix of [73.7](73.7-one-false-clerk-forks-a-removal.md).

- **Promise.** Old clerks carry on until a quorum of the new ones is ready. A clerk with a revoked key "does not count until it has rejoined".
- **How it shows.** Four clerks run, and the roster names new ones, of which too few have started. One clerk's key is revoked, and its node trades again under the new key. Then another's is revoked. All four nodes run, but the tape stops, and `status` asks for `restart-tape`.
- **Cause.** A revoked clerk regains a seat only in the next committee, which is not ready. So the empty seats add up, and `Bench::is_stranded` now holds at two of four.
- **Script.** A script showed it in 3 of 3 runs, and its control passed in 3 of 3. Release 0.4.0 passed in its one run.

## The fix

A seat that had left before an epoch began [no longer counts against the rest](../seats-that-are-gone.md), and the clerks begin an epoch as soon as a block names the roster that ended a seat.

`clerks_that_await_their_successors_bear_one_revocation_after_another` in `testbed/clerks` replaces the script. The test after it plays a false clerk against the new rule, and fails if a clerk enters an epoch without its roster. A second reading found [107.2](107.2-false-clerks-among-few-decide-alone.md).

## State

It is fixed. A third revocation among four still needs `restart-tape`, as in 0.4.0, since the last clerk alone may be the false one.
