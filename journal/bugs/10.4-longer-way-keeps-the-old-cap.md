# 10.4: after a failover to a longer way, a listed peer is late and is called on time

**Found by** the second fairness tester, a model, on real daemons and Linux routers. **Fixed.** Its grade is Wrong.

## The promise
docs/distance.md says that a round trip that rises counts when it has been seen twice, and that `peers` gives the cause for a peer that is late.

## How it shows
Every router and host answers. A listed site's link of 60 ms fails, and a spare way of 100 ms takes over. The publisher finds the new hop within seconds, but keeps the credit of 61 ms. The member reads 40 ms late, the publisher says `fair`, and `peers` says `on time`. It lasted 70 to 90 s in the three runs that were watched to the end, on a busy machine. It showed in 6 runs of 8. In the control the same link grows by as much, and the credit follows within 10 s.

## The cause
Only `handle_shift` in crates/distance/src/listed/timing.rs forgets a place's caps, and it runs only when one station's own round trip rises. `time_at` in places.rs moves the place to a new station and keeps `gateway` and `flows`, which are the least of many old samples. `cause` in standing.rs goes by the same old cap, and so sees nothing uncredited. I read this from the code, and did not find why two runs recovered within 20 s.

## The fix
When a trace moves a site to a hop that is farther than its gateway was, the gateway is asked at once, and its next answer replaces the old ones. The cap is not simply forgotten, since it may be all that exposes a slow hop.
The site waits, and the node is `degraded`, until the new hop has been timed.

## Tests
`a_longer_way_is_not_held_to_the_old_ones_caps`, in `listed::tests` in crates/distance.
