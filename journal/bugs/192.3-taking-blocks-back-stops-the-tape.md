# 192.3: A restart that takes given-up blocks back can stop the tape (open, no test in CI)

A model found it while [testing the round's first fixes](../testing-the-first-fixes.md), on real daemons at 0e2476c4. [A script](../../tests/open_bugs/breaker1_finds/taking-blocks-back-stops-the-tape.py) shows it.

The signers restarted a tape of 120 blocks at block 21, and took that back when the new tape had 55. No node had failed. In about a third of the runs, some or all of the nodes ended at block 55 of the revoked tape, with a hole from block 21, and the tape stopped. `status` then said that no peer had the named block, and advised a restart at block 55, which would give up the standing blocks. Starting every node again cured it, in 3 of 3 runs. One control, in which the tape in between had grown past block 120, passed.

**The cause, by reading.** After its cut, `Replica::advance` takes its bearings before it appends the blocks that it has taken back. A peer that has yet to cut its own tape offers the revoked committee's checkpoint. `skip_to` tests only `is_given_up`, which is false since that tape ends before the restart. So the node leaps there, and then offers that checkpoint to others.

**A proposed fix.** Append the blocks that were taken back before taking bearings, and do not leap to a tip with a `revocable_restart` while there are any.
