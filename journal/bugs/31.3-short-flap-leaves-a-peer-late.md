# 31.3: A route that is shorter for a moment leaves a listed peer late for minutes

The fifth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong.

## The promise

docs/distance.md says that a round trip that rises counts when it has been seen twice, and that `peers` gives the cause for a peer that is late.

## How it shows

The venue is listed, nobody lies, and every router answers. The way to a member falls from 40 ms to 10, and is back 0.3 s later. The member then reads 30 ms late for minutes, with or without anchors.
It was still so after four minutes in one run. `peers` blames `last_link`, though that fact is true, and a venue of three is `degraded`.
After another flap the sender said `fair` and `on time` for the 130 s that were watched. The script showed it in 2 runs of 2, once under `fair`. If the member's routers ignore datagrams, 14 flaps all healed within 16 s.

## The cause, before the fix

In a venue of under 40, `Flows::least` in crates/distance/src/listed/branches.rs keeps the least of a router's last 44 to 88 datagrams, and they slow to one in 8 s. `Station::floor` and `Place::cap` take it as a cap, for up to twelve minutes.
Only a shift in the echoes clears it, and echoes are 0.75 s apart. So one datagram that meets a flap between two echoes passes for a quicker ECMP branch, though its flow is never tried again.
`cause` in standing.rs goes by `Place::cap`, so it names nothing if the gateway's datagram was the one. I read this from the code.

## The fix

A datagram that is plainly quicker than any other caps at once, as before, but is kept apart. Once the router has answered twenty, that same datagram is repeated each second. One reply as quick makes it an ordinary cap, and twenty slower ones end it.
From the second slower one the peer's cause is `waiting`.

A shorter memory for all caps would have lost true branches, which makes peers early. A true branch is now lost only if twenty replies in a row come back by a slower one, and the credit is then what it was before that branch was met.
A member is still late for about 20 s after such a flap. One that falls within a router's first twenty datagrams waits for those too.

The tester's script passed its twelve flaps. The test is `a_route_that_is_shorter_for_a_moment_leaves_no_cap`.
