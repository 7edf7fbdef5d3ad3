# 123.4: After an owner's clock steps ahead, all its orders are placed late

This was [a lead](101-leads.md), and a model confirmed it in the lab at 475c4788. The lead's guess was right.

**How it shows.** An owner of posts had its clock stepped 30 ms ahead. Every later order landed 30 ms after its instant, and the node said that the tape places its orders late.

**Cause.** The owner takes a step ahead off the time that it names to its posts, so that they never send early. It took the same off the instant that it signs. But that goes by the venue's time, which had already left the step out. A clerk vouches for no copy that comes so long after its instant.

**Fix.** `Planner::stamp` gives back as much of the clock's move as the venue's time has taken off. Posts and lenders are told the same time as before.
It does not give back the time source's bound. If most clerks' clocks were slow, a post's copies could then come that much before the instant.

**Test.** `a_step_ahead_that_the_venues_time_leaves_out_is_not_taken_off_the_instant_again` in `crates/proto/tests/venue/post_clocks.rs`, for an owner and a borrower. The soonest read was 30.1 ms after its instant, and is now within 1 ms.

## State
It is fixed. In the lab, the orders then land at their instants, and the node no longer says that they are placed late.
