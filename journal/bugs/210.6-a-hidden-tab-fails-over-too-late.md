# 210.6: A writer in a hidden tab lapses in most failovers

A tester, a model, found it on real daemons of 8faa7a69. With the default lease and a frozen node, the lease lapsed in 20 of 32 failovers, and in none of 24 in front.

**Cause.** Chromium runs a hidden tab's timers once a second, and only a timer makes the writer leave a silent node.

**Fix.** The writer also takes its ticks from a worker, whose timers are not slowed. The worker comes from the library's own file, or from a blob if that is of another origin. If a page may start neither, it has only its timer, as before. The spare connection's heartbeats would need no worker, but they come only twice a second.

**Tests.** `test_a_writers_timer_keeps_its_pace_in_a_hidden_tab`, and the slow test of [210.5](210.5-a-browser-delays-the-failover.md).
