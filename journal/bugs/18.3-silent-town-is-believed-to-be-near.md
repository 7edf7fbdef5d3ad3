# 18.3: a town that stops answering is believed to be near

**Found by** the third fairness tester, a model, on real daemons and Linux routers. **Fixed.** Its grade is Wrong, and the fix for [10.2](10.2-failover-keeps-a-dead-hops-credit.md) caused it.

## How it showed
A listed site's gateway answers nothing, and the routers of its town stop making ICMP. Its credit fell from 61 ms to 1. Two minutes later the sender said `fair` and `on time`, while the member read 60 ms late.

## The cause
A way that ended sooner than before, at a gateway that had never answered, was believed after two minutes, though nothing had shown it to be true.

## The fix
Time alone no longer ends that doubt. The member is still late, since a silent town cannot be told from a shorter way, but it is told so and its senders are `degraded`.
The cost is that a way that has truly shortened stays in doubt until a restart, if no member behind it answers pings.

## Tests
`a_town_that_stops_answering_is_never_believed_to_be_near`, in `listed::tests` in crates/distance.
