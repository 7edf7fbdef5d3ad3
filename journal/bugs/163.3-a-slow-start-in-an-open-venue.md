# 163.3: A node of an open venue of 100 can still be surveying after five minutes (open, no test in CI)

A model found it in the survey's simulated venue at da1e4832, while it traced [163.2](163.2-neighbours-keep-each-other-degraded.md).

**How it shows.** It ran the start of `unvouched::nobody_is_credited_too_much_on_the_internet` on seeds 1 and 3 to 11. On nine, every node had said `fair` after 162 to 284 s.
On seed 10, node 26 was still `surveying` after 300 s, because too many of its peers had yet to be timed. Nobody attacked.

## State
It is open, and not traced. That test allows 300 s and takes 213 s on its own seed, so a change that only moves the probes' timing may fail it.

**CI has no test of it**, since one seed in ten shows it, and any change to the probes changes which. This ignored test passes while one of those ten does, and seed 10 still did when it was written:

    cargo test -p evencast-survey --test estimator within_five_minutes -- --ignored
