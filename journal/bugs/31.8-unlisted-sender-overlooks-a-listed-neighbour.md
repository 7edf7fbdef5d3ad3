# 31.8: An unlisted sender gives no margin for a listed neighbour's queue

The fifth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. It needs only the member's own host, in a venue that lists some sites.

## The promise

docs/survey.md says that a sender sends the other copies sooner by a queue that a neighbour holds in its uplink.

## How it shows

A publisher's site is not listed. A member with a subnet of its own on the same router is, and its host holds a queue of 28 ms in their uplink. It reads 30 ms before the listed peers, the publisher mostly says `fair`, and `peers` says `on time`. That showed in 2 runs of 2.
It read 22 and 29 ms before an unlisted peer in two runs, and the publisher was then `degraded`. If the neighbour is unlisted too, it is set back and told so.

## The cause, before the fix

`Tracker::has_neighbours` in crates/survey/src/track/uplink.rs counts a listed member only if the sender is listed too. The listed estimator does not count it either, as in 31.5.
A fix of 31.5 alone would give the listed peers their margin, and by the code not the surveyed ones, since `Distances::margin` takes theirs from the survey.

## The fix

With the fix of 31.5 the listed estimator finds that neighbour, and it now tells the survey. Listed and surveyed peers both get the margin.

In the tester's script the member then read 1 to 2 ms after the others, whether they were listed or not. The test is `an_unlisted_sender_sets_a_listed_neighbour_back_by_a_queue`.

The first form of that test had its only surveyed peer in the sender's own city, and that peer got no margin. The survey begins to check the uplink only once it times a router that is over three hops away, which probably explains it. Such a peer is then late by the queue.
