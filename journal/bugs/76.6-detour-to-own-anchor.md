# 76.6: A detour to the publisher's own anchor gives near peers a head start

A tester, a model, found it at 971e8a31, on real daemons behind Linux routers. It is fixed.

Echoes to the publisher's anchor began to take 40 ms longer. Every credit fell by 20 ms, and the nearest peer's stopped at zero, so it read 17 ms early for good.

A round trip that is shorter than the supposed queue disproved it only if that round trip had itself grown.

The checks now [move to the hop past the exit](../own-side.md). If that is silent, a short round trip also counts when no other has grown. The test is `a_detour_to_the_own_anchor_moves_no_credit_against_another`.
