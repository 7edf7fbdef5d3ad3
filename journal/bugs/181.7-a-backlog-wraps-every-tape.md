# 181.7: The blocks of a backlog are retired everywhere before anybody has read them

A tester, a model, found it on real daemons.

**How it showed.** Seven nodes had `retention_mib = 128`. Two of four clerks were stopped while members accepted 240 MB of orders. Within 15 s of their return, the backlog's first blocks were gone at every node. Connected readers were told `too_old`, and an archive kept a hole of 23,896 confirmed orders for good.

**Cause.** The tape retired by bytes alone. Publishers may hold a backlog of any multiple of the retention, and the clerks make it final faster than it can be read.

**Fix.** [No block goes within 90 s of being stored](../the-tapes-floor.md). If the tape's half of the disk cannot hold them, the tape waits.

**Tests.** `crates/replica/tests/replicas/floor.rs`. On real daemons, `an_archive_outlasts_the_nodes_retention_and_fetches_what_it_lacks_from_another` asserts that a tape of twice its retention has lost nothing.
