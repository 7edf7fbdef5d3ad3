# 78.8: two lenders of four open a batch

**Found by** a model that reviewed the promises that had been eased. It is fixed.

**How it showed.** If 15% collude, four random lenders hold enough shares in 11% of draws, by arithmetic. Under the earlier rule it was 1.2%.

**Cause.** b1a4ff37 lowered the threshold, because one refusal among four ended the borrowing.

**Fix.** A receiver takes the threshold from the number of prints in the body, so a new formula would have made nodes of 0.4.0 join wrong keys during an upgrade. Instead a borrower with an even number of lenders cuts one more share, and gives it to nobody. Both releases then need three of those five, which is three of the four lenders. A body holds at most 16 prints, so 16 lenders still need eight, which colluders have in 0.1% of draws.

A borrower with no share to spare now goes on borrowing, and says `degraded`. Before, it halved its round trips, so one lender of three could gain on a lopsided route just by ceasing to lend. It stops if the audit then finds a lender withholding.

**Cost.** A sealed datagram has eight more bytes. With one lender of four out, the borrower is `degraded`, and a lost share sends that peer to repair.

**Tests.** `it_takes_three_lenders_of_four_to_open_a_batch`, and `a_borrower_that_could_spare_no_lender_says_so_and_sends_by_itself_only_once_it_has_too_few`.
