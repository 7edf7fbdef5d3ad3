# 114.1: A full-size start under floods does not settle, and nodes say `fair` all the same (open, no test in CI)

A model found it in the simulator, by running the fix of [76.1](76.1-hidden-route-pays-after-a-cold-start.md) with 4,000 nodes.

    evencast sim run --seed 11401 --cipher stand-in --no-noise --no-twin --vouch all --pin-subnets --nodes 4000 --rate 20000 --seconds 1 --warm-up-least 180 --warm-up-limit 330 --attack host-only:without=queue-at-sender

| Simulated, one run each, at p99 | 971e8a31, on another seed | 5e0ff512 at 200 s | At 330 s | Aim |
|---|---|---|---|---|
| Head start | 285 us | **145 ms** | **145 ms** | 285 us |
| Its early side | | 176 us | 172 us | 300 us |
| All say `fair` after | 103 s | | 300 s | |

Nobody read over 210 us early in those two seconds. At 330 s the worst-served honest members still had no credit from at least 84 of 85 sampled senders, which gave `Waiting` as the cause. Some estimate was also 146 ms too high then, against 108 us at p99.9. That pair was not traced.

## The cause
**The false `fair`** comes from `FIRST_SIGHTS`. A node holds back `fair` for unseen routes only in its first 300 s. Senders of 80% of the flow said it at 300.02 s, and all at 300.04 s.

**Why the sights take so long was not shown.** By reading, a flooded anchor leaks about two replies a second to all of its watchers, however many sites lie behind it, so the wait grows with the lot. Four times the 127 to 154 s of 1,000 nodes would be 8 to 10 minutes (calculated). No run was that long, so it is not known whether the venue ever settles. A build that was to print each lot's count of sights printed nothing.

## State
**Open, and no fix has been built.** These are the options, from reading alone.

| Option | Doubt |
|---|---|
| Hold back `fair` for as long as first sights keep coming | It mends only the verdict, and colluders that pack one lot could prolong it |
| Give a large lot more probes until its sites are seen | The busiest router already got 695 a second (5.12) |
| Let audits wait until a lot's sites are seen | It wins a quarter at most, and a moved address would pay for longer |

The lateness has the test of [76.10](76.10-floods-keep-sites-unseen-after-a-cold-start.md), `a_site_behind_a_flood_is_credited_as_soon_as_any_other`. The false `fair` has no test but the command above, which takes 5,600 core-seconds and 22 GB.
