# 112.1: a publisher keeps going back to `fair` while a route makes half its peers late

**Found by** a tester, a model, on real daemons and Linux routers at 876cbb38.

**The promise.** A node says `fair` only while it has no reason to doubt that its copies land together (docs/running-a-node.md).

**How it shows.** Each fault touched three peers, of six or seven. With no fault, all 499 orders went under `fair`, and none was late.

| The fault | Orders that all three read over 15 ms late, under `fair` |
|---|---|
| A steady loss of three in ten, by the unchanged script of [101.5](101.5-fair-on-a-lossy-route.md) | 26 of 359, 28 of 160 and 31 of 199. The script failed in three runs of three. |
| Everything is lost for 1.5 s in about every 8 | 117 of 717, and 54 of 497 on a very busy machine |
| The route takes 40 ms longer for 0.3 s in about every second | 141 of 498, 105 of 398, and 54 of 497 on a very busy machine |
| A filter drops a post's large copies, and one order in twelve is large | 50 of 299 |

**Cause, by reading.** Each poll replaces `Pollster::missed_by`, so one quiet poll ends the doubt, where a spread needs a calm minute. The question crosses the same lossy route as the copies, and a member that never gets it counts as having missed nothing. `Misses` also forgets a spell of loss after 32 batches. It counts no copy that came late, and `Floor` goes by the quickest, so nothing shows a pulsed queue to a publisher that has no posts or lenders.

**Scripts.** At 475c4788, tests/open_bugs/fairness_finds has fair-while-a-route-loses-its-copies.py for the first row, and fair-while-a-fault-comes-and-goes.py for the next two.

**Fix, for loss.** A member that meets a second spell of misses within 30 s goes on saying so until 30 s after the last. A publisher whose misses return within a minute holds its doubt for 8 s without a word, since questions get lost too. Both forget when the posts that serve change. `no_publisher_is_fair_between_spells_of_loss` in crates/proto/tests/venue/audits.rs tests it.

**What failed.** Holding every doubt for four polls broke three tests in which a node must be `fair` within seconds of a single fault. For queues, 0d8f987b counted a copy as missed if it came 5 ms behind the quickest of its span. That broke `stalls_that_delay_most_copies_to_half_of_the_members_do_not_make_a_publisher_uneven`: a member cannot tell a queue on the route from its own busy host or link, so busy members would make every publisher `degraded`.

**Fix, for a queue.** A member counts late copies again, but reports them only with [proof that they were held up before its own link](../stragglers.md). On real daemons and Linux routers, the queue's script had 150 late orders under `fair` at 475c4788, and has none of 151 now. Its control has all 498 orders under `fair`. `no_publisher_is_fair_while_a_queue_to_a_town_comes_and_goes` was an expected failure, and passes.

## State
It is fixed. That entry gives the queues that no member can prove. A publisher can also say `fair` once between the first two spells of a fault, since nothing yet shows that it will return.
