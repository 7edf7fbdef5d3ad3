# 76.8: A router turns slow, and an unlisted member reads early

A tester, a model, found it at 971e8a31, on real daemons behind Linux routers. It is fixed.

In an open venue the hop before a gateway began to answer 20 ms late. The member read 10 ms early for 3 to 18 s, partly under `fair`.

This is [76.4](76.4-slow-anchor-wipes-a-cap.md) in the survey. A rise dropped the last router's cap, and only a later trace brought it back.

The old cap now stays until it is replaced, or four asks have drawn nothing, and the trace is made in the next turn. A member whose route has truly grown is late for that time. The test is `a_router_that_turns_slow_never_lifts_the_last_routers_cap`.
A member that slows its gateway at the same time still gains, as in 5.7.
