# 5.1: one firewall rule buys a head start of 55 ms (open)

**Found by** the fairness tester, a model, on real daemons and Linux routers at 44c44f3.

## How it showed
A member whose gateway answers nothing read a publisher's orders 55 ms early, for good, in a truly vouched venue. It had either dropped the publisher's probes while it had a shorter way than its panel's,
or ignored pings while its route lost two hops. The second also paid in a listed venue, with or without an anchor, which the tester could not have tried.

## The cause
The sender began its trace at a depth that the member gave, or at hop 8. Probes that go too far are swallowed, and the second silent depth was taken for a flood. The trace gave up, and a router
that was no longer on the way went on answering the pings that set the credit. The listed estimator likewise kept any hop that had only fallen silent.

## The fix
[Only replies end a trace](../silence.md), in `track/walk.rs` and `track/trace.rs`, and for listed sites in `listed/kept.rs`. In a venue of up to 256, a node does not start until it has checked such a way. That entry has the options and the costs.

## What is left
A route that shortens still pays until each sender has timed or traced it again. That usually takes seconds in a small venue, though [at times most of a minute](37.1-shorter-route-stays-unseen-at-times.md), and a minute or two for an idle sender among 4,000, because routers answer only so many probes.

A second tester found ways past the mend for listed sites, which are [10.2](10.2-failover-keeps-a-dead-hops-credit.md) and [10.3](10.3-hop-that-answers-only-ping-is-kept.md). Both are mended.

## Tests
`track::tests::silence` in crates/survey, above all `a_member_gains_nothing_by_hiding_or_misstating_its_depth` and `a_way_that_loses_three_hops_is_followed`, and `listed::tests` in crates/distance.

## Since watchers
In a listed venue, [watchers](../watchers.md) now find a route that has left its anchor, and `listed/kept.rs` is gone.
