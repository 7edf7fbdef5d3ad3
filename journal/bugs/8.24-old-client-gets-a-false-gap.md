# 8.24: after one lost disk, the clients of 0.2.0 are told a `gap` over confirmed orders that they have

The second clients tester, a model, found it. Its grade is Wrong.

## The promise

CHANGELOG.md says that the clients of earlier releases keep working. The promise Retention says that what is past retention is a `gap`, and
nothing else is.

## How it shows

A node restarts, its opening reaches only one peer, and it loses its disk. At that peer, the Python library and `subscribe` of 0.2.0 get
`abandoned`, and then a `gap` over the 262,144 numbers before it. They had every order there, and nothing is missing. A node of 0.2.0 tells
them no gap, and nor does today's library get one.

## The cause

`abandon` in crates/api/src/feed.rs, from the fix of 3.1, sends the gap on the ground that a client which remembers the jump subscribes
again and never reads it. But the libraries and the client API document of 0.2.0 subscribe again only if the abandonment begins *inside* a
jump. Here it begins at the jump's start, which is the usual case when one epoch is lost.

## The fix, and what is left

A subscription remembers where its subscriber stood at each restart that it has told. If that was at or just past the place where the new
epoch builds, the lost epoch passed over nothing that stands again, and no gap is sent.
`a_lost_epoch_is_a_gap_only_if_it_passed_over_orders_that_stand_again` in crates/api/tests/server/feed.rs shows it.

That left a client that reconnects between the lost restart and the abandonment. The API's thread now notes each publisher's last 16 restarts, including lost ones, and a new subscription
learns from them which ones led to its positions. `a_node_that_saw_a_lost_epoch_begin_tells_bare_positions_in_it_no_false_gap` in crates/api/tests/server shows it.

A node that never saw the lost restart, or has itself restarted since, still tells the gap. The client's positions are then the same as those of one that has really missed orders (see 3.1), so
the node errs towards telling. I tried keeping every position out of lost epochs, which would mend both. [3.1](3.1-subscribers-miss-orders.md) has the figures, and why it was undone. The test after that one shows it.

## Since then

[Hashes](../positions.md) do not help, since these clients send none. It [is still open](../clients-second-reading.md#three-bugs-that-were-called-limits), and `nor_does_a_node_that_never_saw_it` is expected to fail.

## Since the tape decides

No epoch is lost [once it has been shown](../one-answer.md). Only positions from before the upgrade can lie in one, and the test is still expected to fail for those.

## No fix is left to try

The only other answer to those positions is silence, which would hide orders from a subscriber that really lacks them. No new position can lie there. `a_node_that_saw_a_lost_epoch_begin_tells_bare_positions_in_it_no_false_gap` bounds it.

## Where it stood at 475c4788

It is fixed for every position that a node with the tape has given out. For older bare positions no fix is possible, and a real attempt failed. The lost epoch may have branched off before the confirmed orders or after them, and the position is the same number in both histories.

## State

Fixed. Such a position is told `diverged`, and no `gap`. See [Only exact ways to resume](../exact-ways-to-resume.md).
