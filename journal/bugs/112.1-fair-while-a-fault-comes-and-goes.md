# 112.1: a publisher says `fair` while a fault comes and goes (open, no test in CI)

**Found by** a tester, a model, on real daemons and Linux routers at 876cbb38.

**How it shows.** Half of the peers lost copies for 1.5 s in every 8, and 117 of 132 late orders went under `fair`. With a queue of 40 ms for 0.3 s in each second, 105 of 119 did. This is a way round the fix of 101.5.

**Cause, by reading.** Each poll replaces the last one's count of misses, and a copy that comes late is no miss.

**Script.** tests/open_bugs/fairness_finds/fair-while-a-fault-comes-and-goes.py.

## State
It is open, and no fix has been tried.
