# 5.14: an unlisted member just behind a long link is late by that link (open)

**Found by** a model, while tracing a test that passed by luck. **Open.**

## How it shows
In a venue that lists no sites, a member whose last router lies within two hops of a long link is late by that link, and is told `steep`. In the rehearsal of seed 14 with 20 members, five are late by 13 to 24 ms (simulated).

## The cause
It is the price of the rule against slow routers. [A long link and a slow router draw the same replies](../slow-routers.md), so any rule either pays the liar or makes its honest twin late. No fix by probes is possible. Listing the site mends it.

## The proof
Take any honest member H behind a link of one-way length d into its anchor A. Build a second network that differs in two ways. That link has no length, and A answers every probe 2d late, as a slow router does. The member L there
delays its own answers by 2d, and loads its last router so that it answers 2d late too. Nothing else lies behind A. A probe that ends before A meets no difference. One that ends at A or behind it comes back 2d later than it would
over a link of no length, in both networks, and with the same bytes. So every node sees the same replies at the same times, and gives H and L the same credit. A copy takes d longer to reach H than L.
If H is on time, L is early by d. So H must be late by d, or lying must pay.

The proof needs A to have nothing else behind it that answers promptly. If it has, a prompt answer exposes a slow A, but a late one shows nothing, since colluders can rent that seat too. [That rule was tried](../slow-routers.md#the-options).

## The attempt
I credited every rise, which puts these members on time. `slow-anchor` with a lie of 30 ms then gained 14.8 ms, where it had gained 0.02 ms (simulated, 40 `clean` nodes, one run each). It was not kept.

## How it was hidden
`the_surveys_of_seven_cities_fit_the_limits_of_their_core` asserted that nobody in that venue is late. It was written before the rule, and went on passing because two more members were wrongly found steep. That made seven of twenty,
and from a third on the rule is lifted. With other dice it passed for 6 of 48, and after the mends of the survey for 13 of 48, of which its own dice were not one.

That test now runs with the rule taken away, as it was when it was written and in 0.2.0, and over eight dice where it had one. `an_unlisted_member_just_behind_a_long_link_is_on_time` keeps the rule, and is expected to fail.

## State
No fix is possible, by [the proof](#the-proof), and [the attempt](#the-attempt) paid a liar.
