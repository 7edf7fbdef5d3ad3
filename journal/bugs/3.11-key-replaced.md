# 3.11: `key_replaced` was left out, early or doubled

The testers of release 0.2.0's clients and storage, who were models, found it.

## How it showed

A node that had just started, or whose rosters.toml had been deleted, gave a new holder's orders unannounced. The event came too soon at a late node,
and again after a reconnection. `equivocated` was told after a new key had lifted the bar.

## The cause

The event is worked out from the roster in force, and the API served the log before it had that roster. It remembered what it had told for one
connection only.

## The fix

Release 0.3.0 had mended all but the deleted file. It also made a bar last for life, so `equivocated` stays true, and that script's set-up can no
longer be reached.

At first, a node that started with a log and no rosters.toml opened no subscription until it had caught up. But it wrote the file again at once, so a second restart
ended the wait, and an old copy of the file never began one.

The node now asks the log instead. Holders follow each other along a chain, so it checks the last batch of each against every key that its rosters have listed for that
member. If one fails, subscriptions wait until the node has caught up. That costs a node with signers one signature check for each publisher at a start.

## Tests

`at_every_start_on_a_roster_that_lacks_a_holder_subscriptions_wait_until_the_node_has_caught_up`, and the rest of holders.rs, in crates/api/tests/server.

## Before the old holder's `gap`

A later lead said that a replay from a wrapped log gives `key_replaced` before the old holder's `gap`. On four real nodes, with logs of 16 MiB and 150 s of trade before the revocation, a replay gave `key_replaced`, `gap`, `restart` and the new holder's order.
The event went before all that the new holder's first batch in the log calls for, and that includes the gap.

To put the gap first always would have made a worse bug. It may hide the new holder's own first orders, and a subscriber that stops just after it counts as told at a node that still has those.
So the gap comes first only if the batch is an opening, and the opening before that one is not the new holder's. The log keeps the last eight openings past retention, with their signatures. Where it lacks that one, the event still comes first.

`a_gap_comes_before_the_announcement_unless_it_may_hide_the_new_holders_orders` in holders.rs has both cases.

## A gap over both holders

A record of clients under faults, by a model at 971e8a31, met `key_replaced` before a gap over the old holder's orders 18 times. Any replay did that once the log had also retired the new holder's opening.

The node now walks back through the openings that it keeps past retention, to the new holder's first, and cuts the gap there. The subscriber gets the old holder's gap, the event, and then the rest of the gap. `a_gap_over_both_holders_orders_is_cut_where_the_new_one_begins` shows it.

It stayed open at a node that lacks that opening or the one before it, as after a new disk, or after seven more starts of the publisher. Only a signature shows who made a batch, so such a node cannot tell where the holders meet. A fix would have the tape's cut name each holder's first number, which changes what the clerks sign.

## A node that lacks the openings

That fix was not needed. If the node cannot tell where the holders meet, the whole gap can come first, since nothing in it is shown. The one danger was the subscriber that stops just after the gap, and counts as told at a node with a longer log.

But a cursor that was last moved by a gap names no last order in its `history`. So a node no longer takes such a position to show anything, and announces the holder again. Any cursor, even of 0.4.0, drops an announcement that it has had. A library that starts from bare positions has no such memory, so it sends its `history` after `subscribe`.

It costs a second announcement to `subscribe --after` with plain lines, on standard error, at each run.

`a_node_that_lacks_the_openings_announces_after_the_gap_and_once_wherever_the_subscriber_stops` shows it.

## Where it stood at 475c4788

It is fixed for every subscriber that sends `history`, as the libraries and the command do. For bare positions no fix is possible. The node cannot tell whether the gap hides the old holder's orders or the new one's. If it comes first, a subscriber that stops after it has the same number as one that was told, and one of them is then told twice or never.

## State

Fixed. The gap always comes first, and a subscriber with no `history` is told of its holder again whenever it resumes. See [Only exact ways to resume](../exact-ways-to-resume.md).
