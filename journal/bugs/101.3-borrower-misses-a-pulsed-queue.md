# 101.3: a borrower says `fair` while a queue that comes and goes makes a region late (open, no test in CI)

**Found by** a tester, a model, on real daemons and Linux routers at 311b138f.

**The promise.** A node says `fair` only while it has no reason to doubt that its copies land together (docs/running-a-node.md).

**How it shows.** The borrower's route to the east takes 40 ms longer for about 0.3 s in each second. Half of its peers are there, and so is a post of each of its three lenders. In two runs those peers read 162 and 180 of about 600 orders over 15 ms late, and the borrower said `fair` for every one. All members had good clocks. An owner of a post on the same route had 31 such orders, also under `fair`.

**Cause, by reading.** This is a way round the fix of [92.3](92.3-borrower-is-fair-while-its-shares-are-lost.md). `Lender::handle_answer` believes a longer need only when two hails in a row show it, and drops it at the next quick one. No slow hail counts against the verdict. A lender does not count shares that came late. The audit measures from the second share, which is as late as the rest, and the poll goes by each reader's quickest copy in 4 s.

**Script.** tests/open_bugs/fairness_finds/borrower-misses-a-queue-that-comes-and-goes.py.

## State
It is open, and no fix has been tried.
