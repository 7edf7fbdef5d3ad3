# 5.3: an outage or a silent router leaves a peer late for good (open)

**Found by** the fairness tester, a model, on real daemons and Linux routers at 44c44f3. The study of the flaky tests met the same cause.

## How it showed
A peer was credited 1 ms of its 61, and called on time, after a long link had been dark for 25 s, or when the eighth router on its way was mute. A member of its subnet could pick the mute router, by its own default TTL.
In the tests on real routers, a spine that was out of errors twice did the same for a few milliseconds, and a traced anchor that ran out of errors was lost. The listed estimator passed all three scripts.

## The cause
One silent depth was taken for the last router, so the hop before it became the anchor. Later traces stopped as soon as they met that anchor, so it could move towards the sender and never back.

## The fix
[Only replies end a trace](../silence.md). A way with no known end is tried further with each routine trace, and at once when its beacon answers again. A router that answered ping before a cut is pinged again after it,
so that it does not spend its errors. In a venue of up to 256, a traced anchor that misses two probes is pinged, and stays if it is just as far away.

## What is left
A router's errors are still counted by address, so a sender can starve a router that ignores ping and has several addresses. Its peers then lose the link into that router for a while.

## Tests
`a_credit_comes_back_after_an_outage`, `a_mute_router_where_the_trace_starts_costs_nothing`, `routers_that_run_out_of_errors_take_no_credit_away` and `a_traced_anchor_that_runs_out_of_errors_is_pinged`, in `track::tests::silence`.
With `DICE=2000`, the rehearsal of seed 5 had 10 retreats in 2,500 throws before, and has none in 2,000.

## Attempts on what is left
`a_router_with_several_addresses_that_ignores_ping_is_not_starved` puts six subnets behind one such router, 60 ms away, and is expected to fail. It passes if the router answers ping.
No reply says that two addresses are one router's, so each attempt guessed that from equal depth and distance. Each row is 16 simulated runs. The last column is from a route that then shortens by 55 ms behind a queue.

| Rule | Runs in which a credit fell | Longest early read |
|---|---|---|
| As it is | 16 | 1.0 s |
| A miss costs the twins that still answer their next turn, even an urgent one | 13 | Not measured |
| An answer costs its address one turn for each twin | 13 | Not measured |
| Each of n twins is asked once in n + 1 s | 7 | 5.3 s |
| The last two together, with urgent turns too | 16 | 41 s |

## State
Four attempts failed. The best only halves the harm, and lets a shorter route pay five times as long. It would slow separate routers in one town just as much.
