# 35.4: A far listed member wins a margin that unlisted members do not get

The sixth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong.

## The promise

Nothing that a peer does moves its copy earlier. docs/distance.md says that every copy that crosses the exit gets the margin, and that only neighbours are late by it.

## How it shows

The sender's site is not listed, and nobody else is on its router. One far peer is listed, and another is not. The listed one, which is 21 ms away and has only a host, pings the sender's gateway until the link into that router holds a queue.
It then reads 30 ms before the unlisted peer for as long as it goes on. The sender says `degraded`, and gives the unlisted peer the cause `uplink`, as if it were a neighbour. Nobody else published, so the queue's direction could not be seen.
It showed in 2 runs of 2, and in 2 of 2 at 8dbe794. If both peers are listed, they read within 0.4 ms.

## The cause

This is by reading. The listed estimator counts any unlisted member as a possible neighbour, so it gives its own peers a margin. The survey knows that there is no neighbour, and gives its peers none.
`Distances::margin` in crates/survey/src/distances.rs passes the survey's margin on to listed peers, but not the other way.

## The fix

An unlisted sender gives its surveyed peers past the uplink the listed estimator's margin too. The tester's script then passed, in one run.
`an_unlisted_sender_sets_a_listed_neighbour_back_by_a_queue` holds the two margins equal.
