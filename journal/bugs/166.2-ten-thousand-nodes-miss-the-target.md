# 166.2: Ten thousand nodes miss the target for the head start (open, no test in CI)

**How it shows.** [One calm simulation](../figures-of-0.5.0.md#ten-thousand-simulated-nodes) gave 823 us at p99, where the target is 500. The early side was 437 us and the late side 380.

**Cause.** It was not traced. Estimates were within 105 us at p99, and both sides are alike, which suggests the length of a burst. By arithmetic, keys for the largest city's 2,500 members take about 330 us of a link of 10 Gbit/s, and two bursts at once would take twice that.

## State
Open. A run takes 79 GB.

**CI has no test of it**, since no machine of CI's has that memory. The benchmark is `bench/figures.py run calm-10000`.
