# 115: What held in the tape, the clerks and the log, and the leads

A tester, a model, ran real daemons on a busy machine, and read the code at 5e0ff512. Each result here is of one run.

## What held

Three runs of `tests/record/load.py`, each with 150 s of faults, broke no promise.

| Seed | Founders and settings | Faults | Confirmed orders |
|---|---|---:|---:|
| 11501 | Five, with delays of up to 80 ms and `faults=ALL,TAPE` | 54 | 30,464 |
| 11502 | Four, with auctions and three logs of 1 MiB, under kills, pauses, power cuts and lost disks | 31 | 11,059 |
| 11503 | Four, with rival writers and delays of up to 40 ms | 71 | 16,101 |

In a fourth run, subscribers resumed from before their nodes' logs, so that peers had to give the orders. None lost an order or got one twice when six resumed at one node at once, when the node was killed just after the replay began, or when it was paused then for 17 s.

## A node that is cut off gives a replay up

In that run, two nodes of eight were cut off for 5 s, and one of them was also restarted. A subscriber resumed at each. Both nodes said `cut_off` after 0.9 s, and sent `gap` and `live` after about 3.5 s. Each subscriber lacked 1,602 of 2,002 orders, which both publishers still held. Both were also told of gaps for five members that had published no order. We printed only the first events, so we did not check that the gaps covered the missing orders.

After the cut, the same cursor gave every order at the one node where we tried it again. A subscriber that had saved its cursor past the gap would never ask again.

By reading, `is_hopeless` in crates/proto/src/repair/backfill.rs gives a hole up after `BRIEF_WAIT`, even if no peer has answered and the node knows that it is cut off. It could count only the time for which the node is in touch.

Retention speaks of peers "within reach", so its words may allow this. But docs/guarantees.md also says that a partition may delay an order and must not break a promise. The case has no number and no script in tests/open_bugs yet, since we had no time for a second run.

## Other leads

- By reading, `MOST_VAIN_ASKS` in crates/store/src/tail.rs counts for a whole replay. After about four ranges that no peer has, a later range would be a `gap` though a peer holds it.
- We did not measure when copies arrive, and did not test false clerks or mixed releases.
