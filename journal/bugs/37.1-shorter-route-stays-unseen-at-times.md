# 37.1: In a venue of four, a route that has shortened can stay unseen for most of a minute

A model found it when a script for [5.1](5.1-lying-pays.md) failed in the last run of the testers' cases. Its grade is Wrong.

## The promise

A member with only its own host gains nothing, and a small venue sees a shorter route within seconds.

## How it shows

Every subnet is vouched for, with no gateway or anchor. A member's gateway answers nothing, and the member stops answering pings. Its route then shortens from 60 ms to 5, by a way with two routers fewer.
In some runs it still reads 55 ms early 20 s later, mostly under `fair`. The tester's script then watches for 30 s. These runs were on a busy machine, many at once.

| Build | Runs in which it was still early after 20 s | For how much longer |
|---|---|---|
| 8dbe794 | 6 of 46 | 1 to 26 s |
| a44a30d | 11 of 46 | 1 to 27 s, and in two runs for all 30 |

So the last fixes did not cause it, though they may have made it more frequent: so few runs cannot tell. Earlier runs of the cases played that script once each, and passed by chance.

A shorter script showed it in 3 runs of 20.

## The cause

A capture of the sender's probes showed that the subnet does have a blind address, so the first guess, about `compare_ways_in_turn`, was wrong. The trace that would show the new route waits for its turn, behind two kinds of probe.
Up to thirteen probes of the member's own flow take the trace's turns, and their silence raised no doubt. And pings go first while an anchor is not sounded, which jitter can prolong.

## The fix so far

A flow's probe that misses the anchor is now followed by a trace. In a venue of up to 32, a trace also competes with those pings after four turns for each job at its router.
`probes_of_a_members_flow_do_not_keep_a_shorter_way_from_being_traced` fails without these. The script showed nothing in 14 runs of 971e8a31, so no failing run was captured, and these may not be its only causes.

## State
**Fixed.** With both mends, at b88321ad, the shorter script passed 48 runs of 48, with three at once on four shared cores of a machine whose load was 40 to 180. The member led by at most 2.8 ms, where the bug gave 55.
The tester's own script then passed 20 of 20. Before the mends the two had failed 20 runs of 126. At that rate, 68 passes in a row would come about once in 100,000 times. The shorter script is deleted, and the test above guards the fix.
