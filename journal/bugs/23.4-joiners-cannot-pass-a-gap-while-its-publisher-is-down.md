# 23.4: Where logs have wrapped, members that join together get no order of a publisher that is down

The sixth core tester, a model, found it. Its grade is Loss. It is no regression, since d957075 has it too. With a revoked key it is a way round the fix for 16.2, but no key need end.

## The promise

A confirmed order reaches every subscriber (D1), and what is past retention is a `gap` (D11). The joiners are over a third of the witnesses here, but docs/guarantees.md says that members who join together get even an ended key's orders.
The fixes for 7.3, 16.2 and 19.8 all rest on that.

## How it shows

In a venue of four, node 1 trades until the logs have wrapped, confirms one more order, and stops. Two or more members then join together. They get none of the 400 orders of node 1 that all three founders still hold, and no `gap`.
Two or three joiners stay out of `caught_up`. Four or more say `caught_up`. The founders then replace their disks one at a time, each once the last is ready, and no node has any order of node 1, or a `gap`.

It is the same if node 1's key has been revoked, with signers or without. All is right if node 1 is up, if it has been removed, if the members join one at a time, or if the logs have not wrapped. The joiners catch up if node 1 returns in time.

## The cause

`Retention::is_voted_gone` in crates/proto/src/repair/retention.rs gives up a hole when two thirds of a poll say that it is past retention. Peers that are stuck at the same hole count only if the publisher has said that it lacks the hole too,
or is no longer a member. So while it is down, the joiners wait for each other. Once they are half of the venue, `Question::held_by_most` in repair/lag.rs finds that most hold nothing more, and they say `caught_up`.

## The fix

A node that has never had the chain whole, and is still catching up on it, now counts the peers that have not got past the hole either, if they joined after the publisher and after a peer that has retired it. Ids show that. The search for a holder among all the witnesses follows as before.

Any other node still waits for the publisher. It may have been cut off with a few peers, and still hold accepted orders that nobody else has. To count stuck peers would turn that wait into a gap.

**A wrong guess.** The first version counted only peers that had nothing of the chain. It passed in the pure core and failed on real daemons: retention moved on during the search, and the joiners met at a second hole.

**Test.** `members_that_join_together_pass_a_gap_while_its_publisher_is_down` in `crates/proto/tests/venue/holders.rs`.
