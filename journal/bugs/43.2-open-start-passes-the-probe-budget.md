# 43.2: An open venue's start passes the probe budget

The author of [one tracker](../one-tracker.md), a model, found it. It is open. Figures are simulated, one seed each.

Every sender hands the found sites to its tracker at about the same time, while the last surveys still run. The busiest router then took 167 probes in a second at 100 nodes, where a listed venue's took 134, and 157 at 400. The aim is 150, and the old tracker's test held 100.
On `internet` an early build sent 318 at 200 nodes. Under floods at 40 nodes it was 216 to 586, for an aim of 350.

[The second attempt](../one-tracker.md#the-old-limits) brought `clean` to 84 at 400 nodes, and `a_cold_start_keeps_to_the_probe_budget` holds 100 again. On `routed`, 60 honest nodes still sent one router 234.
