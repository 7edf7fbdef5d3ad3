# 142.3: After a long stall, a clerk's restart stops the tape for 17 s

A model found it on real daemons, while tracing [a script's failed set-up](../cases-after-the-fixes.md#the-flaky-disk). Release 475c4788 has it too.

**How it shows.** One of three clerks has a disk that fails every other sync for 75 s, so the tape mostly stands still. Once the disk is mended, the tape takes up to 17 s to go on. If that clerk is then restarted, which takes 0.1 s, the tape often stops for another 17 s.

**Cause, by reading and by the figures.** `Tempo` stretches the engine's timeouts up to 16 times while a quorum votes and makes no block, and halves that only once a minute. The stops after a restart lasted 16.5 to 16.9 s, and once 8.2 s. A certification's timeout is 1.05 s, which makes 16.8 s at the full stretch.

**Fix.** The stretch is halved once every block of 2 s has become final within the timeout that would then hold. That goes by each block's age, since frequent blocks alone show nothing while views overlap. A stretch of 16 so ends in 8 s. The first view after a stall still waits out the timeout that it began under.

**Test.** `soon_after_slow_disks_are_mended_a_dead_leader_costs_no_more_than_before` in testbed/clerks/tests/clerks/outages.rs.
