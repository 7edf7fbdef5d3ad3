# 7.25: Once a member has left, a new disk stands by a stray, and its publisher never confirms again

Found by the second core tester, a model. Its grade is Loss, and it is fixed. It was shown before 7.20 was fixed, and by reading that fix does not reach it.

## The promise

A confirmed order reaches every subscriber, and once the faults end every node confirms orders again (D1, D15). The new disk is one of two witnesses,
so the order would not have to outlive its publisher's disk. But that disk is sound here.

## How it shows

In a venue of four, node 1's last order reaches only node 2, which is then cut off. Node 1 gets a new disk, and confirms an order with nodes 3 and 4.
Node 4 leaves. Node 3 gets a new disk as node 2 returns, and reaches node 2 two seconds before it reaches node 1. With every fault over, nodes 2 and 3
lack the confirmed order, and node 1 confirms nothing more. If node 4 stays, all is right.

## The cause

This is by reading. Node 3 fetches the stray, and `Review::conclude` in crates/proto/src/confirm/review.rs has it stand by what `blocking` of the
present witnesses have acknowledged. Of two witnesses that is node 2 alone, although the opening was judged by three. Both witnesses then object to
it for good. Node 3 does not ask the publisher, and does not heed the later opening that waits in its own contest.

## The fix

The fix for bug 7.1 had brought this in. A witness now stands by a batch only on the word of at least two others. In a venue of three, a new disk therefore defends a chain only once its publisher has solicited it.

A larger venue can still shrink until the holders of a stray are over a third of the witnesses, and a new disk can then side with them. That is outside the stated conditions, since over a third have left or lost their disks.

`a_new_disk_does_not_stand_by_a_stray_on_the_word_of_its_one_fellow_witness` in `crates/proto/tests/venue/strays.rs` shows it.
