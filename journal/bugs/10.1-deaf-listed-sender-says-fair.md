# 10.1: a listed sender that hears no answers goes on saying `fair`

**Found by** the second fairness tester, a model, on real daemons and Linux routers. **Fixed.** Its grade is Wrong.

## The promise
docs/distance.md says that a node refuses orders while 40% of its peers cannot be timed, and that a fall in distance counts at once. The fix for [5.5](5.5-false-fair.md) gave this to the survey alone.

## How it shows
In a listed venue of four, the publisher's firewall begins to drop ICMP. It keeps every credit, takes orders and says `fair`. A route then shortens, and that peer reads 55 ms early. It was still so 80 s after the last answer, which is as long as was watched. It showed in 3 runs of 3, and the control reads within 0.1 ms.

## The cause
`Listed::progress` in crates/distance/src/listed/standing.rs keeps a place `Done` for ever, however old its samples are. `review_readiness` there counts only places that wait or are unproven, and has no way back to `Surveying`.

## The fix
A sender is deaf once a dozen probes in a row have drawn nothing, over four seconds. The checks of its own uplink do not count, since a filter farther out spares them.
It then refuses orders if listed sites hold 40% of its peers, and is `degraded` if they hold fewer. It drops no hop meanwhile, so it is fair again as soon as it hears.

The cost is that a node refuses orders while its own ICMP is blocked. After that ends, a route that changed meanwhile is wrong until its next probe, as in [5.1](5.1-lying-pays.md).

## Tests
`a_deaf_sender_refuses_orders_until_it_hears_again`, in `listed::tests` in crates/distance.
