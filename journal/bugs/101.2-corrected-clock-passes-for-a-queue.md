# 101.2: a borrower takes a corrected clock for a queue, and delays its orders (open, no test in CI)

**Found by** a tester, a model, on real daemons and Linux routers at 311b138f.

**The promise.** Every publisher holds its orders for the same time, so that none has priority (docs/how-it-works.md). A borrower leaves its lenders once its uplink has been calm for a few minutes (docs/posts.md).

**How it shows.** A borrower's clock is 150 ms fast for 3 s, and is then set right. Its orders were held for 63 ms before, and for 211 ms both 75 s and nine minutes afterwards. So any order that another member sends up to 148 ms later is ahead on the tape. The borrower says `fair`, and `evencast posts` says that its uplink has held a queue of 150 ms. A node with no lenders was back at 63 ms after the same steps.

**Cause, by reading.** `Quickest::rise` keeps the shortest one-way delay to each lender, by the two clocks, for 10 to 20 minutes. It takes any rise beyond twice the clocks' bounds for a queue, though the round trip has stayed the same and the node has seen its own step. `WayOut` remembers that for up to four minutes more.

**Script.** tests/open_bugs/fairness_finds/borrower-takes-a-corrected-clock-for-a-queue.py.

## State
It is open, and no fix has been tried.
