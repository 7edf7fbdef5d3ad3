# 3.1: subscribers missed confirmed orders in silence

The testers of release 0.2.0's clients, who were models, found it. The project's own campaigns had shown the last part.

## How it showed

- A handler behind `evencast subscribe --cursor` died after 50 of 300 orders, and the other 250 were never read.
- A cursor from another venue hid 100 of 100 orders.
- An exception from a signal's handler made a Python subscriber skip whole runs of orders.
- Bare positions missed orders that a second lost disk brought back.

## The cause

The command counted what lay in the pipe as read. A saved cursor did not name its venue, and numbers are times, so a younger venue's positions were
ahead of every order. Python could be interrupted between reading bytes and keeping them. A node that never saw a lost epoch cannot know where it
branched off, and bare positions do not say.

## The fix

The command keeps a second cursor, on a thread of its own, which follows the bytes that have left the pipe. A saved cursor names its venue. For
positions that name none, the node tells a `gap` when a batch that was published after the subscription began is over 262,144 numbers behind the
position.

Python reads and stores bytes in one step, and moves its cursor as the last thing before it returns an event. See [signals in
Python](../signals-in-python.md).

A node that finds a position inside a lost epoch follows `abandoned` with a `gap` over the orders that may have come back. A client that remembers the
jump subscribes again before it reads that gap, and gets the orders.

## What it costs, and what is left

With `--cursor`, the command does not end until its pipe is empty or has lost its reader. It cannot see what a reader has taken into a buffer of its
own.

Bare positions get a gap, and not the revived orders. Showing everything from 262,144 orders back would have doubled confirmed orders instead. Closing
the connection on positions from another venue was rejected, since a publisher that continues two epochs could then end other members' subscribers.

### An attempt to give bare positions the orders

The gap needs a position inside a lost epoch, so I tried to make that impossible, in two parts. A publisher refused orders until its opening was confirmed, and the feed held `restart` back until the epoch's first order.
A position would then only ever be in an epoch that cannot be lost. These are simulated revivals on five nodes, with seeds 1 to 12:

| Change | Gaps for bare positions | Seeds with unmarked repeats | Seeds that break Confirmed, with whole cursors |
|---|---|---|---|
| None | 35 | 12 | 0 |
| The publisher waits | 35 | 1 | 0 |
| The feed holds `restart` back | 35 | 12 | 0 |
| Both | 0 | 11 | 1 |

Both together end the gaps, but in seed 2 a subscriber with a whole cursor was told `abandoned` of 125 confirmed orders. My reading is that `restart` is what shields a position from a node that still follows the lost epoch,
and that without it such a node takes the subscriber back. That is a worse bug for more subscribers, so I undid it. The waiting alone also failed six of the core's tests and hung one, since they publish before an opening is confirmed.

### Why a node cannot do it from the position alone

A position is one number in the lost epoch, and it is the same whether that epoch branched off before the revived orders or after them. A node that never saw the epoch must show them to both subscribers or to neither.
The first doubles orders for one, and the second loses them for the other, unless it says `gap`.

Nor can a number carry the mark `repeat`. One subscriber saw an order and its abandonment, and another, at a different node, saw neither. Both then follow the same opening, and save the same position. When the retry comes, the first must
pass over it and the second must not.

In the simulator, four seeds with a revival and bare positions now miss no order without a gap. They still get gaps and unmarked repeats, which
`bare_positions_get_revived_orders_and_marked_repeats` among the checker's seeds shows, as a test that is expected to fail.

## Tests

`test_the_cursor_is_where_the_reader_is` and `test_an_interrupted_subscriber_loses_no_event` in clients/python/tests. In crates/api/tests/server:
`a_cursor_of_another_venue_is_refused`, `positions_from_another_venue_hide_no_order` and
`only_bare_positions_get_a_gap_where_orders_may_have_been_revived`.

## Since then

The `gap` for positions of another venue rested on times, and moved true positions back. [It is gone](../positions.md). Hashes do not help bare positions, which send none. That part [is still open](../clients-second-reading.md#three-bugs-that-were-called-limits), with its test and its known issue.

## Since the tape decides

An opening is shown only [once it is final](../one-answer.md), so no position lies in a lost epoch, and the four seeds get no gap. Unmarked repeats are left, and the test is still expected to fail for them.

## No fix is left to try

Whether an order is a repeat depends on what that subscriber saw, and a bare position does not say. The subscriber was told `abandoned`, so one that undoes such orders is right. `saved_cursors_outlast_a_revival_and_bare_positions_miss_nothing_in_silence` in `testbed/checker/tests/seeds.rs` bounds it.

## Brief cursors

A record of clients under faults met the unmarked repeats with `save(brief=True)` too, on two seeds of five, and 94 times in one. `evencast subscribe --cursor` saves that form, so a crash of the command did the same. A brief cursor [now keeps the orders that are not yet on the tape](../brief-cursors.md).

The tests are `a_brief_cursor_keeps_just_the_orders_that_can_come_again` in both libraries, and the last case of `clients/python/tests/test_every_client.py`.

## Where it stood at 475c4788

Missed orders and brief cursors are fixed. For bare positions no fix is possible. One subscriber saw an order and its abandonment, and another saw neither. Both then save the same number, and the retry is a repeat only for the first.

## State

Fixed, by taking the form away. The libraries no longer start from bare positions. See [Only exact ways to resume](../exact-ways-to-resume.md).
