# 31.5: A neighbour that only a trace has found reads early by its own queue

The fifth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. It needs only the member's own host, in a listed venue whose facts are all true.

## The promise

docs/threat-model.md says that a queue in a publisher's uplink pays "usually for under a second", since the publisher sets its neighbours back by it.

## How it shows

A member has a subnet of its own on the publisher's router. Both subnets are vouched for as docs/running-a-node.md does it, with a gateway and a last link but no last router.
The member's host keeps 20 large pings under way, which holds a queue of 28 ms in the router's uplink of 8 Mbit/s. It then reads 29 ms before the others, the publisher says `fair`, and `peers` says `on time`. That was so 25 to 35 s after the queue began, and nothing in the code would end it.
It is the same if each subnet names its own gateway as its last router, which is "any one address of that router". It showed in 3 runs of 3, one of them with an emulated delay in place of the queue.
If both name one address, the member is set back and told so. With no queue, peers read within 0.4 ms. Admission names one address for both where it sees that they share a router, and that was not run.

## The cause, before the fix

A trace shows that the member is behind the sender's own router, and sets `Standing::is_beside`. But `Tally::has_listed_neighbours` in crates/distance/src/listed/standing.rs counts only `next_door` and `facts.is_inside`, which come from the roster.
So the sender takes the queue out of every round trip, while `margin_outside` gives no margin for it, and the sender is not vigilant either. `cause` also goes by `facts.is_inside`, and not by `Place::is_inside`.

## The fix

A member that a trace has put behind the sender's router now counts as a neighbour, and is told `uplink`. It stays one through a later trace that meets only silence, since it could flood its gateway to shed that.

In the tester's script the member then read 1.3 to 2.5 ms after the others, and was listed as late. The test is `a_neighbour_that_only_a_trace_has_found_is_set_back_by_a_queue`.
The tester also saw, by reading, that a neighbour's own copies counted as a sign of which way a queue points. They no longer do, and `a_neighbour_cannot_pass_its_queue_off_as_inward_by_delaying_its_own_copies` tests that.

A neighbour whose gateway had never answered was still not found. Such a site is now traced even if it has the sender's own anchor, and gets no margin while its traces meet no router at all.
Its credit is left alone, so a mistake costs an honest member nothing until a queue comes. The test is `a_neighbour_whose_gateway_has_never_answered_is_set_back_by_a_queue`, and this was not run on real routers.

A publisher that has lenders now [sounds the ways to them](../ways-out.md), which needs no router and no knowledge of its neighbours. It sees any such queue that begins after its own start. The core's tests show that with an estimator that sees nothing, and it was not run on these routers.
