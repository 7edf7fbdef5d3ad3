# Slow routers in an open venue

Figures are simulated. "Rehearsed" means the real routers' shapes in virtual time: seeds 1 to 64, with 8 and 20 members, so 128 venues.

## The problem
`slow-anchor` and `slow-border` need only a host. The colluder sits below routers that are slow to answer by nature, loads its own gateway, and delays its own answers. It won half the
slowness, 50 ms for the largest lie. Of about 100 forms of `host-only`, played alone at 60 `clean` nodes, they were the only two that gained over 500 us once a queue or a route change had been seen. Two floods kept the venue from starting within that run's 300 s, and so showed nothing.

The survey had assumed that a router which no member can slow is not slow.

## Nothing tells it from a long link
A router is not slow for packets that it forwards, so anything behind it that answers sooner exposes it. The survey already used that. But the colluder picks a seat where all that lies behind is its own
router and its own host. In the model and on the real-router rig a slow router adds one constant to echoes and to errors alike. Real ones probably vary, but a rule that counted on it would rest on nothing measured.

The test `a_remote_site_and_one_behind_slow_routers_draw_the_same_replies` builds both networks. Every reply, at every TTL, to every address on the way, has the same bytes and takes the same nanoseconds,
and one member is 15 ms nearer. So any rule either pays the liar or makes the honest twin late.

## The options
The *rise* is how much later the anchor answers than the quickest of the hops just before it. Comparing with one hop stops one slow router, and the attack has two.

| Rule, rehearsed | Members over 500 us late | Head start, median and mean | Venues where a liar with only a host gains |
|---|---|---|---|
| Credit the rise, as before | 184 | 17.2 and 17.5 ms | 1 |
| Take it off, against one hop | 568 | 27.2 and 24.6 ms | 1 |
| Take it off, against two hops | 720 | 34.8 and 29.5 ms | 0 |
| The same, unless a second last router lies behind the anchor | 551 | 34.4 and 28.4 ms | 0 |
| **Against two hops, unless a quarter of the members have a rise** | 281 | 17.2 and 19.6 ms | 1 |

The head start here is worked out from the credits, on the first builds of each rule. The losers were switches on a working copy, and were not committed. Setting `COMMON` to 1 in `track/steep.rs` gives the third row's rule.

That rule is the safe side, and it doubles the head start with no attack, since the rig's long hauls end one to three routers before a member. A first version of it also took 200 calm `routed` nodes
from 28.9 to 34.6 ms at p50 and from 92 to 108 ms at p99, and `internet` from 23.3 to 25.2 ms at p50. A second last router is no real proof either, because two colluders can rent both.

So each sender chooses by the venue that it is in. Where rises are rare they earn nothing, and the honest twin is told `steep`. Where a quarter of the members have one, most of those must be honest,
and they are credited. Colluders alone cannot reach a quarter.

| `slow-anchor`, 60 nodes | Gain before | Gain now | On one publisher's orders |
|---|---|---|---|
| `clean`, two seeds | 40.3 ms (one seed) | 14 us | 113 us |
| `crowded`, two seeds | not run | 19 us | 108 us |
| `internet`, two seeds | not run | 0.85 ms | 4.8 ms |
| `routed`, one seed; `slow-border` | not run | 0.6 ms; 2.9 ms | 4.7 ms; 10.4 ms |

What is left on the last two is probably replies that come back by other branches or other providers, which hide part of a rise.

On the final code 50 of the 128 rehearsed venues are fair, where 57 were, and 286 members are late. That is the price of the rule. On real routers, a liar below a slow router that also loaded its own gained
at most 252 us in four venues of 8 (seeds 6, 13, 26 and 76, with `--busy`, on a loaded machine). In one of them an honest member was 24 ms late, which I did not trace.

## Who measures it
Every sender could time the hops before every anchor, but 4,000 senders would send one city's backbone router about 100,000 probes, and a flood there would make the city late. So voters measure it, and they
already hunt through floods. Slowness shows to all of them, so the least value that a quorum is at or under is safe. A rise is accepted only once three quarters of the panel have voted, or one colluder
in a bare quorum could make anybody late. `rush-panel` now tries that. A sender measures only where the panel found a rise, and may lower it, so that a detour which ends is not held against a member.

Four wrong guesses cost time.

- I counted two hops up from the anchor. Where the last router is silent the anchor is already higher, so that crossed the long haul. The hops are now counted from the last router.
- A sender's own look used random flows. On a branch with one hop fewer it met only the slow routers, and the liar won 15 to 31 ms from that sender. It now includes the traced flow.
- That look used up the errors that the next trace needed. It now stops as soon as it bears the panel out.
- A saved rise outlived the link that made it, so a restarted sender began with a member 13 ms late. It now waits up to 5 s for its own look.

## A slow second hop
In four of the 12 real venues where a liar had gained, every member outside one site read about 3 ms early, honest or not. The senders there probably took their own slow second hop for a queue. The third hop,
and the gateways behind the second, now cap it. Rehearsed with 20 members, senders had such a false margin in 7 of 64 venues, and now in 1, where the slow hop is a border with nothing else near it.
Four more of the 12 were routed blocks, which are not part of `host-only`.

## What is still open
- Where rises are common, a slow router still pays in full. Colluders did make them common on `routed`, so [the quarter has become a third](host-only.md#slow-routers).
- Three slow routers in a row pay anywhere. So do two, above a member that has no blind address.
- A rise under 1 ms of round trip is credited. It gained 335 us on one publisher's orders.
