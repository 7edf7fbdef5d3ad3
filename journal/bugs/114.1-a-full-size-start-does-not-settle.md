# 114.1: A full-size start under floods takes ten minutes, and nodes say `fair` after five

A model found it in the simulator, by running the fix of [76.1](76.1-hidden-route-pays-after-a-cold-start.md) with 4,000 nodes.

    evencast sim run --seed 11401 --cipher stand-in --no-noise --no-twin --vouch all --pin-subnets --nodes 4000 --rate 20000 --seconds 1 --warm-up-least 180 --warm-up-limit 330 --attack host-only:without=queue-at-sender

| Simulated, one run each, at p99 | 971e8a31, on another seed | 5e0ff512 at 200 s | At 330 s | Aim |
|---|---|---|---|---|
| Head start | 285 us | **145 ms** | **145 ms** | 285 us |
| Its early side | | 176 us | 172 us | 300 us |
| All say `fair` after | 103 s | | 300 s | |

Nobody read over 210 us early in those two seconds. At 330 s the worst-served honest members still had no credit from at least 84 of 85 sampled senders, which gave `Waiting` as the cause. Some estimate was also 146 ms too high then, against 108 us at p99.9. In the longer run below, the largest such errors were for colluders that give a victim's address as their own.

## The cause
**The false `fair`** comes from `FIRST_SIGHTS`. A node holds back `fair` for unseen routes only in its first 300 s. Senders of 80% of the flow said it at 300.02 s, and all at 300.04 s.

**The wait grows with the largest flooded lot.** A flooded anchor leaks about two replies a second to all of its watchers, however many sites lie behind it. A sight takes five, and two more for each false warden that ranks high. On this seed three flooded lots had 77, 49 and 45 sites, and at 100 s only five of those sites had been seen. Audits also take a quarter of the turns while they are in a hurry, as they were for 22 of 26 sampled watchers of the largest lot at 400 s.

| Seconds after the start | 100 | 200 | 300 | 400 | 500 | 580 | 700 |
|---|---|---|---|---|---|---|---|
| Peers whose credit one sender withheld | 419 | 274 | 170 | 125 | 71 | 38 | 0 |

Those counts are from a build without the limit of 300 s. In it all said `fair` after 620 s. At 739 s the head start was 288 us at p99 and 343 us at most, its early side was 167 us, and the added delay 6.9 ms. At least two honest members still had 119 ms too little credit then, with the cause `AnchorLeft`, which was not traced.

I guessed that 300 nodes in two or three cities would make lots as large, and so a cheap test. Their sites were all seen by 180 s.

## State
**The false `fair` is fixed.** A node holds back `fair` while over a third of the watchers of over 0.5% of its peers say that they have yet to see them, and for any unseen peers until five minutes after that. `a_node_does_not_say_fair_while_watchers_have_yet_to_see_many_of_its_peers` failed before, and passes.

| Option | Outcome |
|---|---|
| Drop the limit of 300 s | Not taken. A site with 15 clear watchers, 10 that tell of a shortfall and 6 colluders that say `Unseen` never gets a first sight, and would hold `fair` back for good |
| Count a peer while most of its watchers are looking | In 2fae8936. A second reader, a model, broke it among 190 nodes on seed 13213, under `false-watch+hide-shortening:form=anchor-left-among-decoys`: all said `fair` at 300 s with 2.1% of their peers waiting. False reports of a shortfall had left fewer than sixteen looking |
| **Count a peer while over a third are looking** | **Taken.** Colluders hold eleven seats in about one lot of 250 (calculated), and even there the honest twenty give the first sight unless they disagree. It also counts peers that the sender has yet to time, which the count of withheld credits leaves out |

The same reader then found no peer waiting under `fair` on either of its seeds, and all `fair` at 405 and 327 s.

The rule rests on every honest look coming to an end. One did not: a walk that met a routing loop, or a router with no route, began again for ever. Such a look now lapses after a minute. `a_watcher_stops_looking_for_a_route_that_it_never_gets_to_see` holds that for floods, a loop and a silent detour.

### At full size
    evencast sim run --seed 120402 --cipher stand-in --no-noise --no-twin --vouch all --pin-subnets --nodes 4000 --rate 20000 --seconds 1 --warm-up-least 320 --warm-up-limit 760 --watch-opening --attack host-only:without=queue-at-sender

No order is published during the warm-up, so `--watch-opening` sets the credits of every sender that would take one beside the model's delays, once a second. The last three rows are of one second of real orders.

| Simulated, one run each | An early build, seed 120401, stopped at 320 s | 2fae8936, seed 120402 |
|---|---|---|
| Early side from the first order, at 37 s, at p99 and at most | 143 and 185 us | 146 and 234 us |
| The first and the last node said `fair` at | None did, with 162 peers waiting | 265 and 375 s |
| Most peers waiting at a node that said `fair` | | 0.48% |
| Early side of orders, at p99 | 174 us | 169 us, at 492 s |
| Head start at p99 | 110 ms | 281 us |
| Deliveries missing, of 64 million | 0 | 0 |

The second run took 7,000 core-seconds and 22 GB. At its end a few honest members were 103 ms late with the cause `Silent`, which was not traced.

The final estimator, of ff3abe9b, ran on seed 120403 with the warm-up stopped at 320 s. From the first order, the early side was 157 us at p99 and 224 us at most. By then 104 of 3,400 honest nodes said `fair`, and none had done so with over 0.50% of its peers waiting.
In the second of real orders, the early side was 198 us and the head start 360 us at p99, and 0 deliveries were missing.

The wait is still open, as that of [76.10](76.10-floods-keep-sites-unseen-after-a-cold-start.md). These ways to shorten it were not built.

| Option | Doubt |
|---|---|
| Give a large lot more probes until its sites are seen | The busiest router already got 695 a second (5.12) |
| Let audits wait until a lot's sites are seen | It wins a quarter at most, and a moved address would pay for longer |

[Later changes](../large-start.md) took the wait to 68 s, on one seed, and raised the limit of 0.5% to 0.85%. Five of them were later taken back, the release took 138 s, and the limit is 0.5% again.
