# 95.5: an owner's step back makes its posts' peers early for a second

**Found by** a tester, a model, on real daemons, as [a lead](92-leads.md).

**How it showed.** The owner's clock stepped back by 30 ms. Its posts' peers read that much early for about a second.

**Cause.** The owner saw the step at once, but told its posts to wait only when the delays between them showed it too. Those are the quickest of the last ten.

**Fix.** A step back counts at once as a gain of every post's clock, and a beat says so ahead of the next batch. After 2 s the delays decide again.

**Cost.** If the posts' clocks stepped back too, their peers are late for those 2 s, under `degraded`. So can a batch be that was booked just before the step.

**Tests.** `an_owners_step_back_makes_its_posts_wait_from_the_first_batch_on`, and the one after it.

## State
It is fixed.
