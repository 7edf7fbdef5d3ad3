# 182.2: A moved site keeps a small gain on a routed network (open)

**Found by** a model that played `false_watchers_hide_no_shorter_route_on_a_routed_network` on another seed at 8faa7a69. The figures are simulated.

**How it shows.** The best pair may gain 250 us once the move has been seen. The test's own seed gave 159 us, and the next one 400 us.

**Cause.** It was not traced. It may be [164.2](164.2-a-moved-site-on-a-routed-network.md).

## Nine seeds, before and after
Each is the best pair's gain in us, once the move has been seen.

| Seed | 71100 | 71101 | 71102 | 71103 | 71104 | 71105 | 71106 | 71107 | 71108 |
|---|---|---|---|---|---|---|---|---|---|
| 6a187f81 | 188 | 1,398 | 1,238 | 15,056 | 122 | 198 | 637 | 4,970 | 14,812 |
| With the quicker audit of 83.22 | 3,815 | 1,436 | 1,250 | 15,063 | 158 | 91 | 479 | 2,507 | 210 |
| Also with the fixes of 201.1, 206.2 and 206.3 | 144 | 680 | 1,647 | 2,127 | 176 | 5,030 | 469 | 586 | 710 |

So the audit made it no worse. The gain of 15 ms on seed 71103 was [206.2](206.2-a-site-below-the-senders-router-moves-unseen.md), as that on 71108 probably was. That of 3.8 ms was [206.3](206.3-a-moved-site-gains-a-branch-by-a-flood.md).
On seed 71105 the pair's credit was the same in both twins, and no credit was over 0.7 ms too high at the end. So those 5 ms are most likely copies that took a slower branch in the honest twin. The rest were not traced.

**Test.** `false_watchers_hide_no_shorter_route_on_any_routed_network` is expected to fail.
