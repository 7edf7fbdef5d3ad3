# 73.2: A founder with a new disk begins a second tape

A tester, a model, found it on real daemons at 971e8a31. It is fixed.

**How it showed.** One member had founded a venue that now had four clerks. It started on an empty disk and was cut off for 12 s. It signed a second tape from block 0, and showed readers 6 to 8 false blocks, in four runs of four.

**Cause.** Silence counted as an answer twice. The replica said that it had caught up once every offer of a checkpoint had timed out. And a lone clerk that had never voted was excused from hearing the members.

**Fix.** A lone clerk now hears from every member at every start, its first included, and after a restart of the tape too. Two founders among seven later clerks had the same bug, so the first block also needs the word of every clerk that the roster now names. An offer that fails leaves the replica behind, unless a quorum of the clerks says that there is no more. Without that exception, one member could keep a stopped tape stopped with false offers.

**Cost.** A new venue that names one clerk among several members needs all of them for its first block.

**Test.** `founders_with_new_disks_that_are_cut_off_begin_no_second_tape` in `testbed/clerks`, and `crates/replica/tests/replicas/silence.rs`.
