# 198.3: One busy burst in forty is put off whole

A model found it, in a study of the busiest publisher.

**Cause.** Shards were booked by a guess of when the booking would end. The guess left out the planner's own wake-up, and the coding of a large body.

**Fix.** The planner reads the clock once it has dealt the shards, and books in fewer passes. [The busiest sender](../the-busiest-sender.md) has the figures.

**Test.** `a_body_whose_planner_was_held_up_is_booked_for_times_that_have_not_passed`.
