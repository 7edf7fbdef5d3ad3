# 92.1: a short cut ends the borrowing of a node with no spare lender

**Found by** a tester, a model, on real daemons and Linux routers at b88321ad.

**The promise.** A borrower halves its round trips only "when too few are left to open a batch" (crates/proto/src/post/README.md), and a fault that has ended must not go on giving a head start.

**How it shows.** One lender of four is down. The borrower's route to another lender's post is cut for 4 s. The borrower stops borrowing, and does not start again when the route is back. On routes of 20 ms out and 50 back, the far members then read 15 ms early for as long as was watched, which was 60 s. It says `degraded`, and `evencast posts` says that the honest lender "withholds its shares". Release 971e8a31 passes, so this came with the fix of [78.8](78.8-two-lenders-of-four-open-a-batch.md).

**Cause, by reading.** `Borrower::lead` gives none if no share is spare and the audit finds a lender withholding. Only `Borrower::load` asks the audit's questions, and only a borrowed batch is loaded. So the finding stands until the absent lender returns, or the accused one stops lending for a moment. By the code, two lenders of three and three of five are in the same position.

**Script.** Commit b8a038d4 has it, as tests/open_bugs/fairness_finds/borrower-never-borrows-again.py.

**Fix.** While a finding keeps a node from borrowing, it sends its lenders [trial shares](../asking-the-readers.md) that open nothing, and audits those. So the finding ends with the fault, and no order is risked on it.

**Test.** `a_borrower_with_no_spare_lender_borrows_again_once_the_lost_shares_come_and_no_sooner`.

## State
It is fixed. Peers that still run 0.4.0 do not answer for a trial, so some must have upgraded.
