# What a saved cursor holds

## The problem
Release 0.1.0 saved one number for each publisher, and listed one known loss, found by reading. Run 1 strands orders 101 and 102 at one
peer. Run 2 opens at 5,000, after 100, and reaches few. Run 3 finds the stranded orders and opens at 9,000, after 102. A subscriber that
followed run 2 asks for 5,001. A node that never saw run 2 cannot tell whether that branched off after 100 or after 102, so it
shows neither order, and both are confirmed. `a_cursor_saved_between_two_lost_disks_misses_no_revived_order` reproduced it at the first try.

A thousand clean seeds had said nothing of this, for two reasons. Roaming subscribers carried their cursors in memory, so none ever
restarted. And a revival needs a partition between an opening's signature and its first copy, which faults drawn in advance do not hit.

## Options
| Option | What goes wrong |
|---|---|
| The node steps back as far as could be needed | Up to 262,144 orders are shown twice, even when nothing was revived. |
| The node steps back by its own record of the fork | Only a node that followed run 2 has one. It does so for a live subscriber, and that stays. |
| A run takes no order until its opening is confirmed, and a cursor does not move on an empty opening | Bare positions would do. But an idle publisher's opening leaves the log with its next order, so a subscriber that was away for that moment gets a false gap. Every first start needs an empty batch too, and repeats are not helped. |
| **Save the memory that the library already has** | A program must change one call to gain by it, and the file is large. |

I built only the last, and judged the others on paper. The file keeps version 1 and adds a field, so either release reads the other's.
`positions()` and Python's `cursor` keep their meaning, since programs may put them in tables. So those programs keep the old weakness.

## The memory was too short as well
Three unit tests failed on the released cursor, with no restart at all:

| Fault | Why | Now |
|---|---|---|
| A retry was shown twice after a minute without confirmation | Ids were kept for 10 s, since "a node that is cut off stops within a second". One that reaches a third of the venue goes on. | 100 s, which covers the 90 s of retries |
| The same after a step of the clock | Age was a difference of wall times. | Age is a count of the seconds in which the publisher sent something. A step costs one. |
| A new order was never shown | Its id had been abandoned long before, and the node had rightly forgotten it. | The memory holds a checksum of the bytes too. |

Ten times the span would have been ten times the memory, so orders are packed by the second, at 20 bytes each. Python, fed 120 s of
20,000 orders/s from 20 publishers, peaked at 56 MiB against 50, and took 1.3 us an order against 0.9. Saving all that takes 53 MB and 0.2 s. That is
too much to do twice a second, hence the brief form: 1.3 KB and 0.2 ms. The command uses it between its first and last saves, when only a
crash can make it matter, and a crash repeats orders anyway. Publishers could tell everyone how far they are confirmed, which would cut the memory to
a second's worth. That changes the wire format, and is not built.

## What the campaign then found
All simulated, on the released client and feed, over 100 seeds:

| Campaign | Seeds with an order missed | Doubled | Withdrawn after confirmation |
|---|---|---|---|
| As before, with one subscriber that restarts | 0 | 8 | 0 |
| A revival; subscribers stay at their nodes | not counted | 100 | at most 13 |
| They leave after the second loss | 8 | 76 | 10 |
| The trader may be slow to retry | 15 | 99 | 15 |
| The follower stays away until the third run has opened, or nearly | **51** | 99 | 3 |

My first revival hid the loss in three ways. The follower's own record of the fork rescued its subscriber. The trader's retries brought the
same orders in run 2. And the partition mostly healed before run 3 opened, so that nothing was revived.

The last column was news, and stayed at 11 seeds once the cursor was saved whole. A log holds lost runs too. A replay met run 2's opening,
withdrew the revived orders long after their confirmation, and then dropped them as repeats. Now a replay asks the log whether each opening is
still in the chain, and leaves out a run that is not. A live node cannot know that yet, so there a late `abandoned` remains possible.

## Left as it is
- **No event says that an abandoned order is back.** Rust's `Event` is a closed enum, so a new kind would break programs that match on it.
- **Witnesses' promises of numbers are still in memory.** Keeping them takes a new kind of log record, and a sync before each answer.
