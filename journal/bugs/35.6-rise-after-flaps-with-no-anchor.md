# 35.6: After flaps, a rise to a site with no anchor still goes unreported

The sixth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. It is what is left of 31.4.

## The promise

docs/distance.md says that a sender is `degraded` from the twelfth sample that is over 5 ms late, and that a small venue takes those samples sooner.

## How it shows

The venue of four is listed with no anchors, and nobody lies. A way of 20 ms takes 70, 20, 70 and 20 ms for 2.5 s each, and then stays at 50.
In 2 runs of 3 its member read 30 ms late for about 30 s, and the sender said `fair` for about the first 20. In the third it was on time within 10 s. At 8dbe794 it was late for 30 s or more in 3 runs of 3.

## The causes

Flaps of random lengths on the tracker's bench showed two. A flap passed for a branch, as in [31.4](31.4-rise-after-a-detour.md). And caps were dropped only when the gauge saw a rise.
If its samples missed the last short spell and a cap's did not, the final route was a fall to the gauge, so the cap stayed and nothing ended `fair`. I did not trace which of them the tester's script met.

## The fix

The flow that gave the floor is repeated, and any change of route renews the caps that lie far below the new one.

| Of 320 simulated series of flaps | Wrong for over 4 s |
|---|---|
| Before | 14 |
| With the repeats | 3 |
| With the caps renewed too, and the echo of a fall kept for repeating | 0 |

On real daemons the tester's script showed the bug before the fix, and in none of its four rounds after it. That was one run each.
`a_route_that_has_flapped_is_soon_credited_rightly_wherever_it_settles` replaces the script.
