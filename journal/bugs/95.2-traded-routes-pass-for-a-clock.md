# 95.2: routes that trade places pass for a clock until chrony has polled (open)

**Found by** a developer, a model, as what the fix of [78.6](78.6-a-route-change-passes-for-a-clock.md) leaves.

**How it shows.** The way to a post shortens by 20 ms, and the way back lengthens by as much. Some peers read 20 ms before the others until chrony has polled three times on both hosts, or for 35 minutes where only the kernel gives a bound. The owner says `degraded`.

**Why no fix is possible.** In a second world the routes stay, and the owner's clocks gain 20 ms unseen, as when its machine is moved. Until a time source is asked again, each host sees every datagram at the same reading of its own clock in both worlds. If the owner holds its own copies back by `w`, they land `w` after the post's in the first world, and `20 - w` before them in the second. No `w` is right in both.

Holding back by half would halve the worst case, but would make every true move of a clock 10 ms unfair, where it now costs nothing. A change of route that keeps the round trip is much the rarer. Members' clocks could decide sooner, but members could then [have their copies sent early](5.9-post-clocks.md) by what they report. A shorter `maxpoll` in chrony shortens it.

**Test.** `routes_that_trade_places_make_nobody_early_before_the_sources_have_looked_again` is expected to fail.

## State
No fix is possible before a third clock has been asked.
