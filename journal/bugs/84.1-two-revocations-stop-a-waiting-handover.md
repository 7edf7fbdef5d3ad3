# 84.1: Two revocations stop a tape that awaits new clerks (open, no test in CI)

A tester, a model, found this in the fix of [73.7](73.7-one-false-clerk-forks-a-removal.md). It is open.

- **Promise.** Old clerks carry on until a quorum of the new ones is ready. A clerk with a revoked key "does not count until it has rejoined".
- **How it shows.** Four clerks run, and the roster names new ones, of which too few have started. One clerk's key is revoked, and its node trades again under the new key. Then another's is revoked. All four nodes run, but the tape stops, and `status` asks for `restart-tape`.
- **Cause.** A revoked clerk regains a seat only in the next committee, which is not ready. So the empty seats add up, and `Bench::is_stranded` now holds at two of four.
- **Script.** tests/open_bugs/core_finds/two-revocations-stop-a-waiting-handover.py showed it in 3 of 3 runs, and its control passed in 3 of 3. Release 0.4.0 passed in its one run.

## Why it is not fixed

No fix was built. A new holder cannot take the old seat, since the old holder may still vote in it. It needs a new committee, and the roster makes none, because the member is no longer among the named clerks. A committee that no roster names would change what certificates mean, which nodes of 0.4.0 would refuse. Until then, signers can name the running clerks again before the second revocation.
