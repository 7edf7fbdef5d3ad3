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
A route that shortens still pays until each sender has timed or traced it again. That usually takes seconds in a small venue, and a minute or two for an idle sender among 4,000, because routers answer only so many probes.

A second tester found ways past the mend for listed sites, which are [10.2](10.2-failover-keeps-a-dead-hops-credit.md) and [10.3](10.3-hop-that-answers-only-ping-is-kept.md). Both are mended.

## Tests
`track::tests::silence` in crates/survey, above all `a_member_gains_nothing_by_hiding_or_misstating_its_depth` and `a_way_that_loses_three_hops_is_followed`, and `listed::tests` in crates/distance.

## Since watchers
In a listed venue, [watchers](../watchers.md) now find a route that has left its anchor, and `listed/kept.rs` is gone.

## State
What the tester showed is **fixed**. For the wait until a change is seen, **no fix is possible**.

Take two worlds that are alike until a moment at which, in one of them, a route shortens. Until a packet that crossed the new route comes back, a sender has seen the same in both, so it sends alike. It is then early in one world, or late in the other by whatever a route might lose, which is nearly the whole distance.
A sender that withheld `fair` for that doubt would never say it. The member's own packets cannot shorten the wait, since it can delay them by what its route has saved. So only routers' answers count, and two things bound the wait.

| Bound | Why |
|---|---|
| 100 s for a quiet sender among 4,000 | A route can shorten for one sender alone, so each must ask for itself. At the limit of 100 probes a second at a router, 4,000 senders could not each ask more often than every 40 s, with nothing left for busy senders or watchers |
| About a minute behind a flood | Silence is the same on the old route and the new. A flood that lets one probe in a hundred through stops 1,000 in a row once in 23,000 times. A shorter lease [was tried](10.2-failover-keeps-a-dead-hops-credit.md#state), and hands colluders the credits of honest sites |

`a_route_that_shortens_loses_its_credit_at_once` is expected to fail.

Senders now [carry a long route's fall over to the stations that share it](../routes-that-shorten.md). That ended the early reads within 0.65 s among 200 simulated nodes, and 1.6 s among 1,000. Colluders that moved and hid it still read 116 ms early for 28 s.

Much of that wait was a fault, and no limit. Watchers of a site that had moved kept to the calm pace, since only a leak from the listed route counted as proof of a flood. [They now surge](../silent-routes.md), and the slowest forms fell from over two minutes to under 30 s among 60 nodes.
