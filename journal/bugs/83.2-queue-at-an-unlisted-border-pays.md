# 83.2: A queue at an unlisted site's border pays on some seeds (open)

A model found it in the simulator, and [recorded it](../held-back.md) with no number.

**How it shows.** In an open venue of 60 on `routed`, `queue-at-border` gave one colluder 7 to 23 ms on one publisher's orders, on seeds 22 to 24. The passing test of that attack plays only seed 21.

## Causes
Each seed has its own. These are the credits and margins of the publisher on whose orders the gain was largest.

| Seed | Gain | Cause |
|---|---|---|
| 24 | 19.9 ms | The tenant was not found. Of five probes on the routes to other members, only one or two drew an error from the router past the link, and silence counted against the tenant |
| 23 | 8.2 ms | That colluder holds no queue, and lies in another city. The run begins before all surveys have ended. It was credited 0.3 ms of its 117 in the honest run, and rightly in the other |
| 22 | 6.7 ms | The publisher is in another city. With the queue, it credits the tenant 6.7 ms more than without, which is 4.6 ms over half the true round trip. The queue delays everything in that site, and so lifts a cap on the anchor |

## The fix
Silence no longer counts against a tenant whose own router is proven to be near. On seed 24 that publisher now sends 30 ms sooner to every peer beyond the link. `nor_does_one_that_floods_the_router_past_the_link` holds it.

## Seed 22, hop by hop
The anchor is not slow. Packets reach it in 222.2 ms, and its replies take 229.5 ms back. The site's own router is 0.2 ms farther, and its replies take another route, of 216.3 ms. So without a queue the gateway caps the credit at 219.3 ms, which is 3.2 ms too little.
A queue of over 13 ms lifts that cap, and the credit is then the anchor's 225.8 ms, which is 3.3 ms too much.

## State
Seed 24 is fixed, and seed 23 shows no early read by that colluder. Seed 22 is open, and round trips cannot fix it. Its queue stands from the start, so every reply takes as long as in a world whose routes are 225.8 ms each way, and whose queue is 13 ms shorter.
There that credit is right, and a lower one makes an honest member late. It is a case of lopsided routes (5.13), which only posts cure.
`a_queue_at_an_unlisted_border_gains_nothing_on_any_publisher` in `tests/attacks/open_bugs.rs` is still expected to fail.
