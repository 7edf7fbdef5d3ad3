# 203.4: A false leader that pads its proposals puts the tape far behind

A tester, a model, found it at 9908af50, on unchanged daemons beside one altered clerk. [83.17](83.17-colluders-delay-blocks.md) admits only that a false leader can prolong a backlog, which it must still work off. This one makes a backlog in a calm venue.

**How it shows.** One clerk of four pads each of its reports with 8,200 made-up rows, and waits 450 ms before each proposal. It then gives about 100 ms of tape in each view, and no clerk refuses a proposal. In two runs of two the tape fell over 20 s behind in its term, and 273 of 400 and 310 of 450 orders were refused or unconfirmed. The honest clerks' peak memory rose to as much as 214 MiB. With the same waits and no padding, every order was confirmed within 0.6 s, and they took 51 MiB. Release 0.5.0 fell as far behind, in one run.

**Cause.** `Patience::bears` (crates/tape/src/patience.rs) charges nothing for the lateness of a proposal that is full. `Proposal::is_full` counts the rows that do not become entries too, and a leader can make those up in its own report. So its proposals are never late, for all 100 views of its term.

**Fix.** Rows that are no entries count for at most an eighth of a full proposal. Counting none would have cost honest leaders their excuse, since they stop adding blocks by the number of all rows. With the fix, the tester's script had all 600 orders confirmed, the slowest after 2.5 s.

**What it costs.** An honest leader whose proposals are mostly such rows, as after a partition, must now gain on its backlog like any other, or be replaced.

**What is left, by reading.** A proposal of 40 blocks covers 2 s, so it gains on the clock. But colluders who publish over 20,000 batches a second can give a false leader full proposals, which is [83.17](83.17-colluders-delay-blocks.md).

**Test.** `a_dawdling_leader_is_not_excused_by_rows_that_it_has_made_up`, in crates/tape/tests/rules/quorums.rs.
