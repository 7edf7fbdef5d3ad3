# 92.4: a lender that the borrower does not wait for counts towards `fair`

**Found by** a tester, a model, on real daemons and Linux routers at b88321ad.

**The promise.** A node says `fair` only while it has no reason to doubt that its copies land together (docs/running-a-node.md).

**How it shows.** The borrower's route to one of its four lenders' posts takes 100 ms, and to the others' 50. The clock of another lender's post falls behind, so that it sends late. Three peers of seven then read 39 ms late, and the borrower says `fair`. Either cause alone makes nobody late. With release 971e8a31, the two together left those peers within 2 ms.

**Cause, by reading.** `Borrower::lead` leaves out the slowest lender, so its shares come late. `take_stock` still counts it as lending in full. Only two shares are then on time, and since [78.8](78.8-two-lenders-of-four-open-a-batch.md) a peer needs three. The borrower knows both facts.

**Script.** Commit b8a038d4 has it, as tests/open_bugs/fairness_finds/slowest-lender-counts-as-on-time.py.

**Fix.** The verdict and the lead now rest on the same lenders. A borrower waits for as many of those that lend in full as open a batch, and so for the slowest if it cannot do without it. One lender alone still cannot delay the orders.

**Test.** `a_borrower_waits_for_its_slowest_lender_only_when_the_others_are_too_few`.

## State
It is fixed.
