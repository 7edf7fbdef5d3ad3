# 95.6: an owner says `fair` while the post that replaces another joins

**Found by** a tester, a model, on real daemons, as [a lead](92-leads.md).

**How it showed.** An owner's only post was revoked and replaced in one step. The far members read 45 orders up to 15 ms early, 41 of them under `fair`.

**Cause.** A joining post changes nothing until it has timed its peers, and that held for the verdict too.

**Fix.** A post that came as another was revoked counts as out until it has joined, unless a spare stands beside it. The test also showed that a fit post passed for its own spare.

Making the new post a rival at once would make nobody early. But a post that has not been heard may be anywhere, so every distant peer would be late, and for good if its address were mistyped. To avoid the gap, add the new post before revoking the old.

**Test.** `an_owner_that_replaces_a_post_in_one_step_is_not_fair_until_the_new_one_serves`.

## State
It is fixed.
