# 18.3: a town that stops answering is believed to be near

**Found by** the third fairness tester, a model, on real daemons and Linux routers. **Fixed.** Its grade is Wrong, and the fix for [10.2](10.2-failover-keeps-a-dead-hops-credit.md) caused it.

## How it showed
A listed site's gateway answers nothing, and the routers of its town stop making ICMP. Its credit fell from 61 ms to 1. Two minutes later the sender said `fair` and `on time`, while the member read 60 ms late.

## The cause
A way that ended sooner than before, at a gateway that had never answered, was believed after two minutes, though nothing had shown it to be true.

## The fix
Time alone no longer ends that doubt. The member is still late, since a silent town cannot be told from a shorter way, but it is told so and its senders are `degraded`.
A way that had truly shortened then stayed in doubt until a restart, if no member behind it answered pings. But a member's node always answers its peers' echoes, and cannot do so early.
So the core now passes those round trips to the estimator, and one that is as short as the new credit says ends the doubt. That takes a second in a small venue, and up to seven minutes among 4,000.

## Tests
`a_town_that_stops_answering_is_never_believed_to_be_near`, `a_node_that_answers_from_afar_leaves_a_silent_town_in_doubt` and `a_node_that_answers_for_a_host_that_ignores_pings_caps_its_credit_and_ends_the_doubt`, in `listed::tests` in crates/distance.
