# 18.5: A filter on the way to a beacon hides a shorter route

The third fairness tester, a model, found it on real daemons and Linux routers. Its grade was Wrong. **Fixed.** No fix caused it: it shows at 66cc63e too.

## The promise

docs/survey.md says that a member with no blind address hides a shorter route only until its way is next compared, but for three cases. This is none of them.

## How it shows

Nobody lies or floods. The venue lists no sites, and a member's last router makes no ICMP. A core router begins to drop UDP that is sent to the far routers' own addresses, and lets pings pass. The member's route then shortens from 60 ms to 5. It reads 55 ms early while the publisher says `fair`, and still did after 65 s. It showed in 2 runs of 2, and in a third whose new way was silent. With no filter it is capped, and reads within 0.1 ms.

## The cause

The beacon was traced only by datagrams, while the credit came from its echoes. With no witness the comparison found no difference, and left the credit whole.
The trace of a blind address made the same mistake: with a mute last router and no witness, it kept the router that still answered ping.

## The fix

[A credit now needs evidence](../shown-ways.md), and the witness is the kind of probe that the beacon is timed by. On real routers the member reads 6 ms late, where it read 55 ms early, and the sender says `degraded`.
The control reads 5 ms late, where it was on time. That was one run of each.

## Tests

`neither_a_filter_nor_a_mute_router_on_the_way_to_the_beacon_hides_a_shorter_way` and `a_filter_alone_costs_no_credit` in `track::tests::silence`.
