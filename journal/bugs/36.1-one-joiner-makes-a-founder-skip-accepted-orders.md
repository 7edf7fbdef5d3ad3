# 36.1: One joiner or new disk makes a founder take a gap for accepted orders that their publisher holds

The tenth core tester, a model, found it. Its grade is Loss, and it is fixed. It is a regression that came with the fix for [34.1](34.1-one-stale-member-keeps-joiners-from-a-chain.md), and 8dbe794 passes.

## The promise

An accepted order reaches every subscriber unless its publisher loses its disk or leaves (D2).

## How it shows

In a venue of four, node 2 is cut off from the others, and a fifth member joins on its side. Node 1 accepts 3,000 orders, which it cannot confirm, and the logs of nodes 3 and 4 wrap after 90 s.
Node 1 is stopped for 12 s, and the cut heals meanwhile. It returns on its own disk, and confirms again. A subscriber that stayed on node 2 is told `gap`, and is shown about 900 of the 3,000.

The same happens if node 5 is a founder that gets a new disk as the cut heals. Each form failed in 2 runs of 2, and passed in 2 of 2 on 8dbe794. If node 5 is a founder that keeps its disk, the subscriber is shown all 3,000.

A script showed it on real daemons.

## The cause

`Retention::is_voted_gone` in crates/proto/src/repair/retention.rs now also accepts `votes >= quorum(drawn - strangers)`. Node 5 never ran with the publisher, or has forgotten it, so the two votes of nodes 3 and 4 are enough.
The search then excuses the publisher's silence. But node 5 was a witness when those orders were accepted, and that is why they were never confirmed.

The entry for [28.1](28.1-old-members-pass-for-newcomers-and-take-a-gap.md) admits such a gap where members have lost their disks. It takes only one such member, or none and one joiner.
To undo the rule would bring back 34.1, which keeps confirmed orders from joiners.

## Since the one backfill

A replay at node 2 now [asks the publisher again](../one-backfill.md), and gets the orders. The subscriber that stayed is still told `gap`, by the vote, which the backfill does not touch.

## Since the tape decides

Only final orders can be a gap, since [repair goes by the tape](../history-by-the-tape.md), and the rule for newcomers is gone.
`a_joiner_makes_no_founder_skip_the_orders_that_a_publisher_accepted_during_a_cut` in `crates/proto/tests/venue/holders.rs` shows it.

The tester's script still saw a gap, and rightly. Its three nodes are a quorum of the clerks, so all 3,000 orders were confirmed, and their publisher had retired them too. With nodes 1 and 2 as the clerks, none was confirmed during the cut, and the subscriber was shown all 3,000.
