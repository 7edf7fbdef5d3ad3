# 110.2: An absent node cannot follow some handovers (open, no test in CI)

A tester, a model, found this on real daemons at e639d2bf, while it tested the fix of [4.11](4.11-frozen-roster.md).

- **Promise.** A node that was away while most members left needs no new venue file, unless the tape was restarted or no peer has kept the handovers.
- **How it shows.** A node is away while four new members replace the four clerks. Every running peer has the handover, but the node is still `cut_off` 60 s after its start. That happens if two old clerks were removed, one after the other, before the new ones started. It also happens if the node was given a venue file while it was stopped, and that file's clerks never took office.
- **Cause.** This is read from the code. In the first case two clerks of four sign the handover, as [they may](../seats-that-are-gone.md), but `Handovers::ending` asks `is_quorum`, which wants three. In the second, `adopt_proven` starts only from the node's newest committee or from `in_office`. The former never handed over, and since 107.4 the latter is empty if the node's last block is older than that committee.
- **Script.** `tests/open_bugs/core_finds/handovers-leave-a-node-behind.py` showed the first case in 3 of 3 runs, and the second in 2 of 2. Its control passed in 2 of 2.

## State

It is not fixed. A new venue file should end the wait, as it does for 4.11, but we did not try that.
