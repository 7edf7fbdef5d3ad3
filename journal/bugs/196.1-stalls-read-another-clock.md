# 196.1: The tracer of stalls described the wrong moment

**Found by** a model's study of the hand-over's tail.

**How it showed.** On a host whose clock is slewed, `bench/stalls.py` laid the scheduler's trace 272 ms beside the slow orders.

**Cause.** The benchmark's times are of `CLOCK_MONOTONIC_RAW`, and `perf` was told to use `CLOCK_MONOTONIC`.

**Fix.** Both use the raw clock. It takes root and `perf`, so no test covers it.
