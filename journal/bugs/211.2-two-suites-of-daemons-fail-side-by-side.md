# 211.2: Two suites of daemons failed side by side in CI

CI found it at 596375d8, on a machine with no other load.

**How it showed.** The emulated routers of one review answered 2 of 48 pings, with 1,508 frames overdue. Another venue on those routers found no anchors in 300 s. A Python test's burst of 100 large orders was refused as `overloaded`. The review had failed in the same way at d73ed0bb, on a busy machine. All three had passed with every core to run on.

**Cause.** It is inferred, and not shown. The clients' scenarios now start Chromium and many more daemons, and they ran on the same half of the cores as the tests that keep real time.

**Fix.** The clients' tests start once those have ended. No test's limits changed. If the venue fails to find its anchors again, suspect the survey, since one stall should not cost it 300 s.
