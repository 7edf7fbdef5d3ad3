# 101.2: a borrower takes a corrected clock for a queue, and delays its orders

**Found by** a tester, a model, on real daemons and Linux routers at 311b138f.

**The promise.** Every publisher holds its orders for the same time, so that none has priority (docs/how-it-works.md). A borrower leaves its lenders once its uplink has been calm for a few minutes (docs/posts.md).

**How it shows.** A borrower's clock is 150 ms fast for 3 s, and is then set right. Its orders were held for 63 ms before, and for 211 ms both 75 s and nine minutes afterwards. So any order that another member sends up to 148 ms later is ahead on the tape. The borrower says `fair`, and `evencast posts` says that its uplink has held a queue of 150 ms. A node with no lenders was back at 63 ms after the same steps.

**Cause, by reading.** `Quickest::rise` keeps the shortest one-way delay to each lender, by the two clocks, for 10 to 20 minutes. It takes any rise beyond twice the clocks' bounds for a queue, though the round trip has stayed the same and the node has seen its own step. `WayOut` remembers that for up to four minutes more.

**Script.** Commit 8d7e447d has it, as tests/open_bugs/fairness_finds/borrower-takes-a-corrected-clock-for-a-queue.py.

**Fix.** Each sounding is now compared with the most that an earlier one can have taken, by the bounds that held then. Those bounds include any move that the node has seen. A sounding is timed by the monotonic clock, so a step while it is away does not count. Forgetting the quickest way at each step would have missed a clock that is slewed back. If most lenders' clocks move together, and their sources do not report it, that still looks like a queue, as in 5.9.

**Test.** `a_borrower_does_not_take_the_mending_of_its_clock_for_a_queue` in crates/proto/tests/venue/audits.rs. It fails without the fix.

## State
It is fixed. In one run of the script, the hold was 63 ms before and 68 ms after.
