# 129.1: a healthy Python writer's lease lapses, and nothing says why

A tester, a model, found it while [checking](../checking-leases-and-verdicts.md) the fix of [122.1](122.1-understudy-outlives-a-crash.md).

**How it showed.** Each writer had a lease of 1 s, and made one call of 4 s that slept while it held the interpreter's lock. Both lost the lease with no warning.

1. One had set `sys.setswitchinterval(2)`. This was new with 122.1's fix, which had stated it as a limit.
2. The other's understudy had been stopped. One that is starved, or slow to start, looks the same to the writer.

**Cause.** The understudy wanted processor time within a beat, but a thread that waits for the lock wakes only once in each switch interval. And a silent understudy was reported only after 10 s, by when the writer had ended.

**Fix.** The writer puts its switch interval on the board at each turn, and the understudy allows that much more. A writer that ends warns if its understudy has been silent for half a lease.

I also thought of taking any sleeping process for alive if it shares the understudy's cgroups, since it cannot then be frozen. That needs no interval. But it would renew for ever the lease of a program whose threads had all deadlocked, so I did not build it.

**Limits.** The writer's thread learns of a new interval at its next turn, a fiftieth of a lease later at most, so a long call that begins sooner still ends the lease. A writer that is frozen in a cgroup of its own keeps its lease for one switch interval more, which is 5 ms by default.

**Tests.** In clients/python/tests/test_understudy.py, `test_a_lease_outlasts_a_long_call_whatever_the_switch_interval` and `test_one_that_stands_still_while_the_lease_lapses_is_reported` fail without the fix. They passed 20 runs of 20 on busy cores.

## State
It is fixed.
