# 21.12: A borrower says `fair` while its lenders' post sends its shares late

The fifth tester of the operator's tools, a model, found it. Its grade is Wrong. It is a way round the fix of [15.3](15.3-late-post-leaves-its-owner-fair.md).

## The promise

docs/posts.md says that a post whose host is starved says so, that `evencast posts` at a borrower says whether each lender's posts are late, and that the borrower is `degraded` if most are.

## How it shows

Four lenders share a post in each of two towns, and publish nothing themselves. One post is stopped for 30 ms in every 50, as in 15.3. Its peers read a borrower's orders 5 ms late at the median, and a quarter
of them over 17 ms late. For all of 26 s the borrower says `fair`. It shows each lender as `lends`, and a lender calls the post `fit`. With no stalls, the peers read under 0.1 ms apart.

## The cause, before the fix

This is by reading. `Punctuality` is told only of the owner's own batches. `Desk::handle_share` in crates/proto/src/post/split/desk.rs moves a share that has missed its tick to the next, and `Service::book_shares` in
crates/proto/src/post/service/lending.rs books a tick that is overdue. Neither counts it. The copies then leave when they were booked for, so `Overload` sees nothing either.

## The fix

Each desk now judges its ticks as a post [judges its batches](21.9-quiet-owner-never-hears-that-its-post-is-late.md). A post's pulse carries the verdict, and so does a lender's answer for the desk at its own node, which had the same fault.
Ticks and batches are judged apart, so that many small shares cannot hide an owner's late batches.

Any member may borrow, and could send its shares late in order to degrade every lender. So a tick counts only if its first share reached the host in time, by the kernel's stamp.
A share that is held up on its way to the post therefore shows only in the borrower's polls of members.

A tick is late if the calendar moves it by over 1 ms, or if it leaves over 5 ms late for any reason. I first took 1 ms for both. A tick is booked at the last moment, and on a machine with a load of 100
lenders were then late for minutes on end, while nine orders in ten were read within 1.2 ms. A host that stalls for less than 5 ms shows only in how late its sending threads are.

The tests are `a_borrower_is_degraded_while_a_starved_post_sends_its_shares_late` and `a_borrower_whose_shares_come_late_degrades_no_lender`.
