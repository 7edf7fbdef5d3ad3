# 11.8: A connected subscriber is never told `abandoned`, once half of its node's peers have new disks

Found by the third core tester, a model. Its grade is Wrong. It is a way round the fix for 3.9, whose entry admits the like only for a subscriber that moves to another node.

## The promise

An order that one subscriber is shown reaches all of them, or else that subscriber is told `abandoned` (D9).

## How it shows

In a venue of five with logs of 1 MiB, node 1's last order reaches only node 2, which is then cut off. Node 1 gets a new disk, and trades until the logs wrap. Nodes 4 and 5 replace their disks in turn, and each
catches up. When the cut heals, a subscriber that was connected to node 2 all along is told only a `gap` that begins after the stray, so it keeps that order for good. The publisher and node 3 both still know of the jump.
If nodes 4 and 5 are only restarted, it is told `abandoned`. One new disk and one stopped peer do the same as two new disks.

## The cause

`Retention::missed_jump` in crates/proto/src/repair/retention.rs needs over half of all that were drawn to name the jump. A peer that is silent, or that knows nothing of that stretch because of a gap of its own, counts
as one that denies it. A node that takes a gap does not fetch the jumps that lie in it, so each new disk and each joiner adds to their number.

## The fix

A node that takes a gap now learns [every jump in it](3.9-gap-hides-abandoned.md). A gap needs the word of two thirds of the poll, so the silent third cannot then outvote them.
`new_disks_learn_the_jumps_in_their_gaps_and_pass_them_on` in crates/proto/tests/venue/jumps.rs shows it.
