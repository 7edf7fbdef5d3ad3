# 79.7: A Python writer lapses while one call holds the interpreter

A tester, a model, found it at 971e8a31 on real daemons.

**How it shows.** The manual said that the library renews a lease even if your own code hangs. A program spends 3 s in one built-in call, such as `sum(range(n))`, and its lease of 1 s lapses.

**Cause.** The writer's thread needs the interpreter's lock, which such a call never gives up.

**Fix.** On Linux, [a small process](../understudy.md) renews the lease while the writer's thread cannot. An earlier account said that every order would have to pass through that process. That was wrong: it needs only a copy of the open turns.

**Tests.** `test_a_lease_outlasts_one_long_call` and the next, in `clients/python/tests/test_failover_corners.py`, and `test_an_understudys_renewals_take_no_orders_turn` in `test_turns.py`.

## State

It is fixed wherever the library can start that process. Elsewhere the lease lapses as before, which is safe and is reported.
