# 110: What held in the clerks, the rosters, the tape's files and the time, and the leads

A tester, a model, tried for half an hour to break the fixes from 311b138f to e639d2bf on real daemons, on a busy machine. It found 110.1 to 110.3.

## What held

| Test | Result |
|---|---|
| Random series of admissions, removals, changes of keys and clerks, restarts, absences and new disks, among 4 to 12 founders with 2 MiB of retention at all but the first. The seeds were 11001 to 11006 and 11011 to 11015, for 170 s each. | No confirmed order was lost or doubled, all readers had one tape, and every venue traded in the end. Nine series passed, and two failed as described below. |
| One bit flips, or 512 bytes are zeroed, in the tape of every node of a venue of one or two. | In all 44 rounds, the venue traded and no block was wrong. A bit cost no block, and 512 bytes cost at most one. |
| One clock of two clerks is wrong at a time, with restarts. | The time was right after 31 of 32 steps. The other is 110.3. |

## What the series flagged

- A venue needed help 14 times, always while a clerk was away. By the statuses, 13 fit the known stalls 7.2 and 68.1, in which another clerk has lost its disk or its seat. Once, two keys of four were revoked, and the signers had to restart the tape.
- Seeds 11014 and 11015 failed `NoCrash`, though no node crashed. A Python `Writer` was opened just as all nodes were killed, and raised `ConnectionRefusedError` or `ConnectionResetError`. `writer` in `series_clients.py` catches only `EvencastError` and `TimeoutError` there. We left the test as it is.

## Leads

These come from reading, and none was run.

- A clerk that has saved that it may not go short-handed keeps that after the last upgrade, if it has restarted since another clerk went down.
- A node with a new disk has no clerks in office, so it should meet the second case of 110.2 too.
- We did not test the fix of 98.4, the word of starved clerks, false clerks, mixed releases, or an archive whose source has an entry that is cut short.
