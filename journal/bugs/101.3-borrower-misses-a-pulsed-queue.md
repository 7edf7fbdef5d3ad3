# 101.3: a borrower says `fair` while a queue that comes and goes makes a region late

**Found by** a tester, a model, on real daemons and Linux routers at 311b138f.

**The promise.** A node says `fair` only while it has no reason to doubt that its copies land together (docs/running-a-node.md).

**How it shows.** The borrower's route to the east takes 40 ms longer for about 0.3 s in each second. Half of its peers are there, and so is a post of each of its three lenders. In two runs those peers read 162 and 180 of about 600 orders over 15 ms late, and the borrower said `fair` for every one. All members had good clocks. An owner of a post on the same route had 31 such orders, also under `fair`.

**Cause, by reading.** This is a way round the fix of [92.3](92.3-borrower-is-fair-while-its-shares-are-lost.md). `Lender::handle_answer` believes a longer need only when two hails in a row show it, and drops it at the next quick one. No slow hail counts against the verdict. A lender does not count shares that came late. The audit measures from the second share, which is as late as the rest, and the poll goes by each reader's quickest copy in 4 s.

**Script.** Commit 8d7e447d has it, as tests/open_bugs/fairness_finds/borrower-misses-a-queue-that-comes-and-goes.py.

**Fix.** A post's need is now the second slowest of its answers in the last 35 s, which replaces three rules for rises and falls. The time between hails is drawn. My first test passed without the fix, because its pulses and the hails both came once a second, and always met. So such a queue could also have always been missed.

**Cost.** Hails are a sixth more frequent. Two stalls of the borrower lengthen its hold for 35 s, and a shorter route is followed that much later. Orders are still late until two hails have met the queue, as in 95.3.

**Test.** `a_borrower_allows_for_a_queue_that_comes_and_goes_on_the_way_to_some_posts` in crates/proto/tests/venue/audits.rs. It fails without the fix.

## State
It is fixed. In one run of the script, the east read 1 of 593 orders late.
