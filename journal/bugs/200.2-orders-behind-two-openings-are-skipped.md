# 200.2: A subscriber misses the orders behind two openings in a row

The fix of [186.6](186.6-openings-make-subscribers-reconnect.md) caused it, and it was in no release. `the_benchmark_sees_every_order_and_copy_by_each_way_onto_the_wire` showed it on busy cores, with 1 to 31 of 300 orders missing. The benchmark's peers send several openings just before their orders.

**The cause.** An opening with nothing held behind it is released by itself. When a publisher caught up from the log and met a second opening that was not final, that was taken for such a one, though the log's tail had passed later batches.

**The fix.** Only an opening that the tail brings can be released by itself.

**The test** is `an_order_behind_two_openings_that_become_final_in_turn_is_shown`.
