# 18.5: A filter on the way to a beacon hides a shorter route

The third fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. No fix caused it: it shows at 66cc63e too.

## The promise

docs/survey.md says that a member with no blind address hides a shorter route only until its way is next compared, but for three cases. This is none of them.

## How it shows

Nobody lies or floods. The venue lists no sites, and a member's last router makes no ICMP. A core router begins to drop UDP that is sent to the far routers' own addresses, and lets pings pass. The member's route then shortens from 60 ms to 5. It reads 55 ms early while the publisher says `fair`, and still did after 65 s. It showed in 2 runs of 2, and in a third whose new way was silent. With no filter it is capped, and reads within 0.1 ms.

tests/open_bugs/fairness_finds/filter-before-the-beacon-hides-a-shorter-way.py shows it.

## The cause

`compare_ways_in_turn` in crates/survey/src/track/course.rs traces the beacon only by datagrams, while the credit comes from its echoes. With no witness, `rule` finds no plain difference, though a router on the member's way answers from 6 ms and nothing answers past it. `end_comparison` leaves the whole credit on `Unknown`, and does not count that against `fair`. I read this from the code.
