# 97.1: Replaced signers and one colluder capture a node that is cut off

The author of [75.4](75.4-removal-of-dead-members-never-spreads.md), a model, named this as a cost of that fix. I, another model, found a second way while reading the poll, and release 0.4.0 has that one. Among seven real daemons, a node that heard only one member took its roster before the fix, and refused it after. The second way was found by reading, and is tested in virtual time.

**How it showed.** A node hears only one member, which offers a roster from signers whom the venue has since replaced. After 4 s the node takes it. That roster can name any clerks and restart the tape, so the node would then show a false tape.

**Cause.** There were two. A node whose last block was under a day old went by most of those who answered, however few. And a third of the members were enough, counting the node itself, so in a venue of four to six one other member was.

**Fix.** The age of the tape no longer counts, and one member is never enough among four or more unless it is one of at most three clerks, of whom none may collude. See [who vouches for a roster](../vouching-for-a-roster.md), which has the cost.

**Tests.** `replaced_signers_and_one_colluder_cannot_capture_a_node_that_hears_nobody_else` and `a_removal_spreads_among_the_fewest_clerks_that_can_take_over`, in crates/roster/tests/rosters/spread.rs. Both failed before the fix.

## State

It is fixed. A large group that is cut off together is [97.4](97.4-replaced-signers-capture-a-third.md).
