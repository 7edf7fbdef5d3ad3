# 185.4: `lab up` says that the venue is ready while its tape stands still

CI found it once, at d6c10e2b, as its daemons' tests all began. The manual's first venue was called ready after 28 s, and `status` then exited with 3, since the tape had stood still for 5 s.

**Cause.** The lab waited only for nodes to take orders and say `fair`, which they do while the tape stands still. Why the tape stopped was not traced, and the run kept no logs. Starved clerks do show it. With 140 daemons on four cores, `status` said `STOPPED` in 86 of 136 samples, and in 23 of 105 on 8faa7a69. The first was a debug build and the second a release build, so that does not show whether the clerks' fixes have made it worse. With 84 daemons on 16 cores, neither did in 48 samples.

Release builds of 8faa7a69 and 7a1e0716 were then run side by side, and did not differ. With 24 daemons on one core, `status` said `STOPPED` in 82 of 88 samples and in 84 of 90. On two cores neither did in over 90, and with 70 daemons on two cores both nearly always did. So starved clerks stop a lab's tape in either, and no load between those was tried.

**Fix.** The lab now also waits, for up to a minute, until every honest node has caught up and confirms orders.

**Test.** The walk through docs/first-venue.md. No test fails reliably without the fix.
