# 180.2: Two offered branches stop the tape, and their member is not barred

A tester, a model, found it at 8faa7a69, in the clerks' simulation.

**How it showed.** One member offered half of the clerks a branch of 300 batches, and the other half a branch whose ends lay between those. Four clerks fell 16.6 s behind, and the member could do it again.

**Cause.** A clerk asked for a batch's ancestors only back to the last batch that it held, which was on the other branch. So each round trip brought one batch. No node logs an offer, so no node saw the fork.

**Fix.** An ancestor that is missing is fetched with its whole branch, from the clerk that gave its child. A false clerk could then give one batch each time, so a clerk that leaves out what it was asked for is asked last for 30 s. A desk compares each batch that does not follow its last with 32 on either side. If two give one number two meanings, the node gets the proof, and bars the member as for any other fork.

**What is left.** Branches that part at an opening are what a lost disk makes, so they bar nobody. Neither do rivals that a member hides behind over 32 empty openings. Those cost the tape one round trip.

**Tests.** `two_long_branches_do_not_stop_the_tape`, `two_batches_for_one_place_are_a_proof_and_an_opening_past_lost_orders_is_none`, `two_batches_that_only_one_clerk_holds_bar_their_member_everywhere` and `a_clerk_that_gives_a_batch_without_the_ancestors_that_were_asked_for_is_asked_last`.
