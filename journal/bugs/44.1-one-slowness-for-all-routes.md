# 44.1: A site has one listed slowness, whichever router a sender times (open)

A model found it on real Linux routers, in seed 22006 with 8 members. Its grade is Wrong.

## How it shows

A site has two border routers, and one answers 9.8 ms late. The signers list that. A sender that times the other takes the slowness off all the same, and the site reads 3.6 ms late.
The sender gives the cause `slow_hop`, and says `fair`, since one late peer could be feigning. In seed 22088 with 20 members, a signer added a slower cable to a true slowness, and the site reads 1.6 ms late.

## Why it is open

To that sender, a prompt hop before a prompt gateway looks exactly like a slow hop before a gateway that its member has loaded. Only the roster can tell them apart, by naming the slow router under each of its addresses.
Signed rosters have no field for that.

`a_sender_whose_route_avoids_a_listed_slow_router_credits_the_whole_distance` in the rehearsal is expected to fail.

## What was tried since

Of six rehearsed venues that were late by a listed slowness, four had a flooded hop, whose branches the signers could not see. They now [ask through the flood](../scarce-errors.md), and three of those are fair.
For the true ones, a sender could credit no less than the hop before the one that it times. That was not built, since `slow-anchor` has two slow routers in a row, and would win its whole lie.

I then took no slowness off the timed router at all. Among 200 rehearsed venues of 8 (seeds 108061 to 108260), that mended four, and seed 22006 too.
But in seed 108190 a liar gained 2.7 ms where a member had been 1.6 ms late, and seed 108118 had a newly late member. It was not kept.

## State
[No fix by probes is possible](#why-it-is-open), and the attempt paid a liar. A roster that names the slow router needs a new signed format, which has not been built.
