# 84.3: A tape that is restarted with one clerk waits for an absent member (open, no test in CI)

A tester, a model, found this in the fix of [73.2](73.2-founder-with-a-new-disk-begins-a-second-tape.md). It is open.

- **Promise.** Enacting the command that `status` prints restarts the tape.
- **How it shows.** A venue's only clerk dies. The signers name another, and restart the tape. One admitted member has never run, and no order is confirmed in 20 s. `status` says that the clerk waits for every member.
- **Cause.** `Case::verdict` makes a lone clerk hear every member, even at the block that the signers have just named. That fix chose this, since an empty disk looks just like a first start.
- **Script.** tests/open_bugs/core_finds/restart-with-one-clerk-waits-for-an-absentee.py showed it in 3 of 3 runs, and its control passed in 3 of 3. Release 0.4.0 passed in its one run.

## Why it is not fixed

Release 0.4.0 skipped that wait. But a clerk at the named block may also have made later ones, and then lost its disk, while their only other copy is at the absent member. It would then sign them again, which is worse than a stop. `status` now names the members that the clerk waits for. The signers can remove those, or name two clerks.
