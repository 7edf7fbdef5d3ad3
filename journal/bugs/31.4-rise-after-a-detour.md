# 31.4: After a short detour, a way that grows keeps its old credit for 40 samples

The fifth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong.

## The promise

docs/distance.md says that a round trip that rises counts when it has been seen twice, that a node is `degraded` while routes have just changed, and that `peers` gives the cause for a peer that is late.

## How it shows

The venue is listed, and nobody lies. The way to a member is 70 ms for 2.5 s, and then 20 again. About ten seconds later it grows to 50 for good.
The member reads 30 ms late for about 30 s, while the sender says `fair` and `peers` says `on time`. It showed in 5 tries of 5 after two detours and in 5 of 6 after one, with and without anchors.
With no detour the credit had followed by the first look, 15 s later, in 3 runs of 3. A way that is shorter for half a second, and then as before, often leaves its member late for as long.

## The cause, before the fix

By the code, `Gauge::sample` in crates/distance/src/gauge.rs takes the end of a detour for an ECMP branch, since a gauge that has just restarted is not sounded. Its width and the census's then hold the whole detour.
Any later rise within that slack needs 40 samples in a row, and is not even `Suspected`. That is 30 s in a small venue. An idle sender among 4,000 takes a sample every 100 s, and nothing was measured there.
Meanwhile `cause` in listed/standing.rs says nothing as long as a cap from before the rise stands, and readiness does not look at the run of slow samples.

## The fix

A route that flaps and a route with two branches draw the same few samples, so the rise still needs its forty. But once three in a row are over 5 ms late, a listed sender in a small venue takes the rest out of turn.
From the twelfth, any sender says that routes have changed, and a listed one gives the peer the cause `waiting`.

| Option | |
|---|---|
| Believe a wide rise after twelve samples | A true branch gives such a run once in 30 to 4,000 tries, and each would make peers early |
| Remember the floor from before a detour, and take a return to it for a change of route | A way that has truly gained a branch would be believed slow again and again |

The tester's script then had the peers within 0.6 ms at its first look. The test is `a_rise_is_soon_believed_though_detours_have_passed_for_a_branch`.

## The second fix

The two draw the same samples only because each sample was of a new flow. A branch is chosen by the flow, and a route is not. So after two samples that are over 5 ms late, or twenty lesser ones, the sender repeats the echo that gave the floor,
and those repeats are judged as on a route with one branch. That works at any size, and replaced the hurry of small venues. [35.6](35.6-rise-after-flaps-with-no-anchor.md) has the figures.
At first any two high samples drew a repeat. On routes with true branches those took the place of new flows, and counted towards the twenty that end the search.

## The third fix

That left a router that is timed by errors, and one whose floor came from a datagram. An error may come back by another branch each time, so neither had a flow to repeat.

| Router | Now |
|---|---|
| Timed by errors | Sixteen replies alike show that its errors take one branch. For the next twelve changes, a step of over 5 ms is a change of route: a fall at once, and a rise after five replies. No flap then passes for a branch. That is `listed/steady.rs` |
| Its floor came from a datagram | Its quickest echo is repeated, if that was within 5 ms of the floor. Otherwise the datagram is, and ten slow replies make a rise |

I first let the flaps into the gauge, and only believed a rise sooner. They then widened the census, and the doubt about quicker branches left credits of 40 and 70 ms where 90 was due.
The second case had a further cause. A run of slow samples began with echoes that were 1 ms over the floor, and was judged by its least, so it never counted as late.

`a_flapped_route_to_a_hop_that_ignores_echoes_is_soon_credited_rightly` was expected to fail, and now passes unchanged. `a_flapped_route_whose_floor_came_from_a_datagram_is_soon_credited_rightly` holds the other.

**The cost.** A calm route that truly gains a branch of over 5 ms, which its errors take by chance, can be believed slow for a reply or two during its next twelve changes. A gateway that answers promptly still caps it.

## State
Fixed. The last fix [was once taken back](../routes-taken-back.md#taken-back-again) along with changes to the watchers, and has returned without those.
