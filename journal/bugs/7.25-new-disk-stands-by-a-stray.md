# 7.25: Once a member has left, a new disk stands by a stray, and its publisher never confirms again

Found by the second core tester, a model. Its grade is Loss, and it is fixed within the stated conditions. It was shown before 7.20 was fixed, and by reading that fix does not reach it.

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

[Bug 11.1](11.1-one-leaver-withdraws-accepted-orders.md) was a way round it. A new disk now also settles each chain again. Before that, witnesses that replaced their disks in turn lost the word on which the holder of a stray follows.

## What is left

A venue can shrink until the holders of a stray are over a third of the witnesses. If disks are then replaced until under a third know that the opening is settled, the holders never follow it, and the publisher confirms nothing.
The smallest case found is a venue of seven, in which two members leave and a third loses its disk while two holders are away. That is outside the stated conditions.

Which side the new disk takes does not matter. The holders hear one witness of four call the opening settled, which is also what they would hear if that one were false and the order confirmed. So no rule on the witnesses' word is safe,
and signed evidence has [the fault that bug 2.6 tells of](2.6-stray-holder-stuck.md). By reading, the way out is to give the holders new disks. That was built, and did not end this stall, since a leaver's signature no longer counts.

It takes less if the opening never left its publisher. In a venue of ten, let three hold a stray, let the publisher be cut off just after its start, and let two others leave. Four of seven then consent, and five are needed.
The same seven would answer alike if the stray had been confirmed since, by its three holders and two false witnesses. Only the timing of the leavers tells the two apart, and no roster records that against a chain. No order is lost, and new disks for the holders should end the wait.

`crates/proto/tests/venue/stalemates.rs` has a test of each that is expected to fail, and one of three venues that recover.

## Tests

`a_settled_opening_stays_so_while_the_witnesses_replace_their_disks_in_turn` is in `crates/proto/tests/venue/reviews.rs`.
`a_new_disk_does_not_stand_by_a_stray_on_the_word_of_its_one_fellow_witness` in `crates/proto/tests/venue/strays.rs` shows it.

**Since [the tape decides](../one-answer.md).** The rest is fixed too, and both of its tests in `stalemates.rs` pass.
