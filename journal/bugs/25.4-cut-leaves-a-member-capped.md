# 25.4: After a cut, a member with no blind address stays late for half a minute

The fourth fairness tester, a model, found it on real daemons and Linux routers. It costs time only, since the sender says `degraded`. The fix of 18.4 and 18.5 caused it.

## The promise

Once a fault ends, a member is served as before. journal/shown-ways.md says that silence makes such a member late while it lasts, and not afterwards.

## How it shows

The venue lists no sites, its routers have Linux's default ICMP limits, and no last router makes ICMP. A town is cut off for 25 or 45 s, soon after the venue's start, and comes back by the same way.
In 3 runs of 8 its member then read 40 ms late for 26 to 38 s. In the other five, and in 6 of 6 at d957075, it was on time within 6 s.

## The cause

This is by reading. Comparisons during the cut cap the member at the last hop before the cut. `end_comparison` in crates/survey/src/track/course.rs lifts a cap only after two more agree, and `compare_ways_in_turn`
leaves 20 s between them while any survey runs, as one does for a beacon that was lost. A glance that meets the beacon's own IP id lifts no cap, and does not shorten that gap.
