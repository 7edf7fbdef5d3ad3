# 84.2: An upgrade stops a tape that two clerks of four keep (open, no test in CI)

A tester, a model, found this in the fix of [73.7](73.7-one-false-clerk-forks-a-removal.md). It is open.

- **Promise.** Members "upgrade one at a time while the venue trades".
- **How it shows.** On release 0.4.0, two dead clerks of four are removed, and the rest keep the tape while their successors have yet to start. One of them is upgraded, and the tape stops. Starting the successors does not help. In one run the signers then restarted the tape, and it had all 213 confirmed orders.
- **Cause.** Two of four were a quorum, and are now stranded. The changelog's steps do not say to finish such a handover first.
- **Script.** tests/open_bugs/core_finds/upgrade-stops-two-remaining-clerks.py showed it in 3 of 3 runs, and its control passed in 3 of 3.

## Why it is not fixed

No fix was built. To go on, the upgraded clerk would have to vote in the very quorum that one false clerk can fork, and it cannot tell whether the removed clerks ever stopped. So the handover must end before the upgrade, or the signers must restart the tape.
