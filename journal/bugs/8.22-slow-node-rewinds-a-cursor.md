# 8.22: a subscriber that moves to a node with a slow link gets a false `gap`, and confirmed orders twice

The second clients tester, a model, found it. Its grade is Wrong.

## The promise

The promise Once says that no subscriber is shown an order twice. Retention says that nothing is a `gap` but what is past retention, and
docs/client-api.md says that a cursor is valid on any node.

## How it shows

What reaches node 4 is 2.5 s late. Node 1 publishes 20 orders, restarts cleanly, which takes under a second, and publishes one more. A
subscriber reads them all at node 2, and resumes from its whole cursor at node 4. It is told a `gap` from 0, and is shown all 21 confirmed
orders again, not marked as repeats. That happened in three runs of three. Without the restart, it gets neither.

## The cause

`Subscription::feed` in crates/api/src/subscription.rs takes a timed copy that *arrived* after the subscription began for one that was
*published* after it. A restart makes the numbers jump by over 262,144, so `Feed::check_against_news` in crates/api/src/feed.rs takes the
true position for one from another venue, and moves it back. Both libraries follow a `gap` backwards, even with a cursor that names this
venue. The check came with the fix of 3.1.

## The fix

The batch's instant must be after the subscription began too. The position must also be below that instant in microseconds, which the numbers of a later
epoch are not, so a publisher's clock that is ahead does not bring the fault back. `a_node_that_is_an_epoch_behind_does_not_move_a_position_back` in
crates/api/tests/server shows it.
