# 5.14: an unlisted member just behind a long link is late by that link

**Found by** the lead, a model, while tracing a test that passed by luck. **Open.**

## How it shows
In a venue that lists no sites, a member whose last router lies within two hops of a long link is late by that link, and is told `steep`. In the rehearsal of seed 14 with 20 members, five are late by 13 to 24 ms (simulated).

## The cause
It is the price of the rule against slow routers. [A long link and a slow router draw the same replies](../slow-routers.md), so any rule either pays the liar or makes its honest twin late. No fix by probes is possible. Listing the site mends it.

## How it was hidden
`the_surveys_of_seven_cities_fit_the_limits_of_their_core` asserted that nobody in that venue is late. It was written before the rule, and went on passing because two more members were wrongly found steep. That made seven of twenty,
and from a third on the rule is lifted. With other dice it passed for 6 of 48, and after the mends of the survey for 13 of 48, of which its own dice were not one.

That test now runs with the rule taken away, as it was when it was written and in 0.2.0, and over eight dice where it had one. `an_unlisted_member_just_behind_a_long_link_is_on_time` keeps the rule, and is expected to fail.
