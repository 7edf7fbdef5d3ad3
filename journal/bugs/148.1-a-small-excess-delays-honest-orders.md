# 148.1: Colluders that overload a venue only a little delay honest orders

A model found it when four tests of `testbed/sim/tests/overload.rs` failed. Figures are simulated.

**Why they failed.** On wire 5 a clerk's own thread reads notices, and the simulator charges only the core thread. So the slow hosts' capacity rose from 120 orders a second back to 160, where it was before notices were always sent. With notices charged as before, three of the four passed. At 160 all pass, with every limit and seed as it was, so that is the constant again.

**What the fourth showed.** `colluders_that_cry_overload_and_stuff…` had 85% of honest orders timely at the lighter load, and over 95% at the heavier. It failed at 120 with notices charged too, so the new constant alone would have hidden something. I played its scenario at other rates, on seeds 1 to 8. The table counts the seeds under 95%, and gives the worst share.

| Rate | 60 | 70 | 80 | 90 | 100 | 110 | 120 | 140 | 160 |
|---|---|---|---|---|---|---|---|---|---|
| b03e568d, whose capacity is 120 | 6, 75% | 3, 84% | 1, 95% | 0 | 2, 89% | 0 | 0 | 1, 85% | 1, 93% |
| eba1b42c, whose capacity is 160 | 2, 91% | 6, 84% | 6, 83% | 2, 90% | 4, 83% | 3, 83% | 3, 85% | 0 | 0 |

So the earlier build has the fault too, at lower rates. The newer one misses on 26 of 72 runs against 14, and on 3 of 8 against none at three quarters of its capacity. A second reader, a model, judged the new constant fair, but this to be a regression that is parked and not fixed. It was not traced.

**The likely cause**, by reading alone, is that the intake makes senders take turns only once datagrams usually wait over `LONG_WAIT`, which is 100 ms. An order is timely within the same 100 ms. A small excess keeps the wait near that edge, and a large one crosses it at once.

**A wrong guess.** I suspected the rule that ends a ration with its burst. Switching it off changed none of the four tests.

## The fix
**A publisher that flouts its ration takes turns, however short the backlog.** The rationer names it once a ration has been in force for a second, it still sends over three even parts of the flow, and its batches wait over 30 ms. An honest publisher has slowed down by then. The verdict ends when it sends less, or 10 s after its batches last waited.

| Option | Seeds under 95%, of 4 at each of 11 rates from 40 to 160; the worst |
|---|---|
| As it was | 14 of 44; 83% |
| A shorter `LONG_WAIT` | Not tried. A wait of 30 ms is eight datagrams on these hosts, too few to tell who brings them, and in a burst from all it would heap everyone's wait on the busiest |
| The verdict, renewed at each tick | 18 of 44; 85% |
| **The verdict, remembered** | 4 of 44; 92% |

**A second wrong guess** was the row before last. It passed the one test, and was worse over the sweep. Holding the colluders back ended the strain, so the ration was lifted, they got their places back, and the wait climbed to 100 ms again every few seconds.

**What is left** is the first second of a flood, in which nothing can tell it from an honest burst. `LONG_WAIT` still bounds that.

`nor_do_they_delay_honest_orders_by_a_smaller_excess` is an ordinary test again, with its load, limit and seed as they were.
