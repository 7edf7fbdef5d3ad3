# 140.1: a late retry is published again after a node with a small log is killed (open, no test in CI)

**Found by** a model, in one run of `tests/cases/series.py OUT --seed 1 --nodes 6 --seconds 120`, shortly after 8a6a5d01. A seed does not replay exactly.

**How it shows.** Node 3 had a log of 2 MiB. The series never touched its files, and only killed it with SIGKILL. At its last start it reported that part of its log was damaged or missing, from position 266,091, and that two records had bad checksums. It then published a trader's retry as a new order, 99 s after the first copy, which was on the tape. So the order is on the tape twice, and subscribers saw the second copy with no mark of a repeat. Retries of later orders from the same epoch got their first numbers.

The promise of Once covers 90 s. But the manual also says that a later retry is safe, or only looks its order up.

**Cause.** It was not traced. One guess is that a kill during retention leaves a segment that reads as damaged, and that `Past::read_to` then reads on past the gap, without the ids that lay in it. It is not known whether earlier releases do the same.

## State
It is open.
