# 25.4: After a cut, a member with no blind address stays late for half a minute

The fourth fairness tester, a model, found it on real daemons and Linux routers. It costs time only, since the sender says `degraded`. The fix of 18.4 and 18.5 caused it.

## The promise

Once a fault ends, a member is served as before. journal/shown-ways.md says that silence makes such a member late while it lasts, and not afterwards.

## How it shows

The venue lists no sites, its routers have Linux's default ICMP limits, and no last router makes ICMP. A town is cut off for 25 or 45 s, soon after the venue's start, and comes back by the same way.
In 3 runs of 8 its member then read 40 ms late for 26 to 38 s. In the other five, and in 6 of 6 at d957075, it was on time within 6 s.

## The cause, before the fix

This is by reading. Comparisons during the cut cap the member at the last hop before the cut. `end_comparison` in crates/survey/src/track/course.rs lifts a cap only after two more agree, and `compare_ways_in_turn`
leaves 20 s between them while any survey runs, as one does for a beacon that was lost. A glance that meets the beacon's own IP id lifts no cap, and does not shorten that gap.

A log of one failing run bore that out: the beacon was back at once, and the second comparison came only when the survey had ended.

## The fix

When a beacon answers after two or more misses, each capped member behind it is owed three comparisons that yield to no survey. The evidence that lifts a cap is as before.

Letting a genuine glance lift the cap was not built, since a member that loads its beacon is rightly capped although every glance is genuine. Nor does a glance shorten the gap, since a member could then take the errors that surveys need.

On real routers the member was late for 2 to 6 s in 6 runs of 6. Before, 1 run of 6 had taken 29 s, so that sample alone shows little. The test is `a_cap_from_a_cut_does_not_wait_for_the_surveys_that_the_cut_began`.
