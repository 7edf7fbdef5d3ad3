# 164.1: Some credits are milliseconds too high after a large venue starts (open, no test in CI)

A model found it in the simulator at 2ed137f4, while it [checked rough credits](../large-start.md#is-a-rough-credit-ever-too-high).

**How it shows.** In the first 40 to 80 s of six listed venues of 200 to 600 nodes on `internet` and `routed`, 0.1 to 0.8% of the full credits of senders that took orders were over 300 us more than the quickest route earns. The worst was 5.1 ms too high. It needs no attack.

**Cause.** It was not traced. The excess was often 2.5 ms, and the count fell with time, so the first samples have probably agreed on a slower ECMP branch. No older build was measured, so it may or may not be new.

## State
It is open.

**CI has no test of it**, since it needs 200 nodes and rests on the probes' luck. This ignored test passes while the bug shows, and found credits over 3 ms too high when it was written:

    cargo test --test attacks soon_after_a_large_venue -- --ignored
