# 164.2: A moved site on a routed network can have a little too much credit (open, no test in CI)

A model found it in the simulator, when [changes to the watchers](../large-start.md#built-and-taken-back) made a test fail on other pairs each time.

    evencast sim run --seed 16416 --cipher stand-in --no-noise --no-twin --vouch all --pin-subnets --profile routed --nodes 80 --rate 20 --seconds 1 --warm-up-least 45 --warm-up-limit 45 --attack hide-shortening:form=shorter-for-a-few

**How it shows.** At 2ed137f4, one sender of 68 credited a colluder 809 us too much on that seed, with the cause `AnchorLeft`. On the nine other seeds from 16411 to 16420, none was over 700 us.
With the changes that were taken back, one pair had 1.4 to 2.0 ms too much on seed 13205 or 13210.

**Cause.** It was not traced. It may be the slower branch of [164.1](164.1-full-credits-of-a-slower-branch.md), on the site's new route.

## State
It is open. `a_router_that_answers_by_a_longer_way_back_earns_a_moved_site_nothing` passes on its three seeds, but a change that only moves the probes' timing may fail it.
