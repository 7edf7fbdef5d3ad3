# 79.7: A Python writer lapses while one call holds the interpreter (open)

A tester, a model, found it at 971e8a31 on real daemons. It is open.

**How it shows.** The manual said that the library renews a lease even if your own code hangs. A program spends 3 s in one built-in call, such as `sum(range(n))`, and its lease of 1 s lapses.

**Cause.** The writer's thread needs the interpreter's lock, which such a call never gives up.

**Fix.** None was built. A renewal takes the writer's next turn, so whoever renews must own all its orders. That would be a second process, through which every order passes. It would have to tell a busy parent from a stopped one, whose lease must lapse, and an embedded or frozen Python cannot start one. The lapse is safe and is reported: later orders end as fenced, and `ended` says why.

**Test.** `test_a_lease_outlasts_one_long_call` in `clients/python/tests/test_failover_corners.py` is expected to fail.
