# 76.4: A slow anchor wipes the gateway's cap

A tester, a model, found it at 971e8a31, on real daemons behind Linux routers. It is fixed.

A member's anchor began to answer 60 ms later, and the member read 30 ms early for up to 0.7 s, in 12 rounds of 14.

`handle_shift` took the rise for a longer route, and threw away the caps before it had asked again.

The gateway's cap and the member's now stay until their next answers, and the gateway is asked out of turn. The test is `an_anchor_that_turns_slow_never_lifts_the_gateways_cap`.
A route that has truly grown is credited that much later. That is one round trip for a busy sender, and up to 25 s for an idle one among 4,000 (calculated). Its peers count as in doubt meanwhile.
