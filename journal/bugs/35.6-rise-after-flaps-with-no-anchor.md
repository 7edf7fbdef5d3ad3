# 35.6: After flaps, a rise to a site with no anchor still goes unreported

The sixth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. It is what is left of 31.4.

## The promise

docs/distance.md says that a sender is `degraded` from the twelfth sample that is over 5 ms late, and that a small venue takes those samples sooner.

## How it shows

The venue of four is listed with no anchors, and nobody lies. A way of 20 ms takes 70, 20, 70 and 20 ms for 2.5 s each, and then stays at 50.
In 2 runs of 3 its member read 30 ms late for about 30 s, and the sender said `fair` for about the first 20. In the third it was on time within 10 s. At 8dbe794 it was late for 30 s or more in 3 runs of 3.

## The cause

It was not traced. A cap from a datagram before the rise may hold the credit while the gauge sees no run.

It is open, and no fix was tried. tests/open_bugs/fairness_finds/rise-after-flaps-with-no-anchor.py showed it in 3 runs of 4.

## A fix that was taken back

Commits 1c58b8c2 and 223f2977 repeat the flow that gave the floor, and renew the caps at any change of route. Of 320 simulated series of flaps, 14 were wrong for over 4 s before, and none after.
With them `neither_slow_routers_nor_a_queue_at_a_border_pay_on_a_routed_network` failed, with 6.3 ms for one pair where 5.5 are allowed. They probably only move its dice, since two other builds without them gave 6.5 and 7.4 ms.
So that test passes by luck, and the open venue's tracker has to be mended before this fix can return.
