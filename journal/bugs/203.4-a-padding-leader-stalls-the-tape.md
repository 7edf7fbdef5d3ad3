# 203.4: A false leader that pads its proposals puts the tape far behind (open, no test in CI)

A tester, a model, found it at 9908af50, on unchanged daemons beside one altered clerk. [83.17](83.17-colluders-delay-blocks.md) admits only that a false leader can prolong a backlog, which it must still work off. This one makes a backlog in a calm venue.

**How it shows.** One clerk of four pads each of its reports with 8,200 made-up rows, and waits 450 ms before each proposal. It then gives about 100 ms of tape in each view, and no clerk refuses a proposal. In two runs of two the tape fell over 20 s behind in its term, and 273 of 400 and 310 of 450 orders were refused or unconfirmed. The honest clerks' peak memory rose to as much as 214 MiB. With the same waits and no padding, every order was confirmed within 0.6 s, and they took 51 MiB. Release 0.5.0 fell as far behind, in one run.

**Cause.** `Patience::bears` (crates/tape/src/patience.rs) charges nothing for the lateness of a proposal that is full. `Proposal::is_full` counts the rows that do not become entries too, and a leader can make those up in its own report. So its proposals are never late, for all 100 views of its term.

**Elsewhere, by reading.** A proposal is also full at 40 blocks, or with enough entries or changes of writers. A colluding member may be able to supply those.

**Options.** Count towards a full proposal only the rows that a third of the clerks name. A full proposal could also be excused only for the time that its entries explain.

**Test.** `tests/open_bugs/t3member_finds/a_padding_leader_stalls_the_tape.py`.
