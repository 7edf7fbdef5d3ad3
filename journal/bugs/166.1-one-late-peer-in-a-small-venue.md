# 166.1: A small venue under attack has a late peer at the full rate (open, no test in CI)

**How it shows.** `bench/figures.py run size-100` simulates 100 listed nodes at 20,000 orders/s, under `host-only` without queues at senders. On seed 9511 the head start at p99 was 40 ms at 30f50dcf, and 22 ms at 1f1977c3. On seed 9512 it was 4.8 ms at 30f50dcf, and on seed 9501 it was 4.2 ms at 1f1977c3. The early side stayed under 0.14 ms at p99.

**Cause.** It was not traced. The report puts 95% of the mean down to lost and queued copies, and among 85 honest peers the latest one sets the measure. The rise between the commits may come from [rarer digests](../fewer-datagrams.md).

## State
Open. A run takes a minute, which is too long for CI.
