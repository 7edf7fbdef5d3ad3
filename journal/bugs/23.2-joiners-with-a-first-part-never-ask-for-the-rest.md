# 23.2: Joiners that get the first part of an ended key's chain never ask the elders for the rest

The sixth core tester, a model, found it. Its grade is Loss, and it is fixed. It is a way round the fix for 21.4, and no regression: d957075 has it too.

## The promise

A confirmed order reaches every subscriber (D1). docs/guarantees.md says that joiners which were listed before a key ended get its orders where there are signers, and do not say `caught_up` where there are none.

## How it shows

In a venue of five with no signers, node 1 confirms an order while node 5 is down, and stops. Seven members are listed, member 1 is removed, and node 5 and the seven start. The joiners get node 1's earlier order,
and say `caught_up`. They never get the later one, and are told no `gap`. If node 5 stays up, all get both.

With signers and four founders, the same happens if the founder that missed the order is the only one up in the joiners' first seconds. It lasts after the other two have returned.

## The cause

`Inquiry::other_juries` in crates/proto/src/confirm/inquiry.rs asks the members of earlier rosters, or the lowest ids, only if under a third of the witnesses know the publisher at all.
A joiner that has fetched any first part of the chain no longer answers `is_new`. The holders of the rest are under a third, and nobody asks them again.

## The fix for the second form

A node now remembers, until the publisher runs again, that most witnesses did not know it. A leaver's chain is also never final while the members of an earlier, smaller roster may hold more.
Without that, the founder that had missed the order called the chain final before the joiners had fetched the rest. `joiners_that_get_a_first_part_from_one_founder_ask_the_others_for_the_rest` in `crates/proto/tests/venue/elders.rs` shows it.

## The fix for the first form

There a third of the witnesses know the publisher from the start, so there is nothing to remember. With the fix above, four of the seven joiners still said `caught_up` without the order. A test in the pure core later showed the same loss with signers.

It was first left open, on the ground that a joiner hears only a chain that a third hold, and one more order at a few low ids. Any leaver's last unconfirmed order looks like that, and to doubt it would make [bug 23.5](23.5-a-leavers-stray-keeps-nodes-from-caught-up.md) common.
But the witnesses can say more. A confirmed order is held by two thirds of those that ran with its publisher, and a stray that matters here is not.

So `is_new` in an answer now means that the witness never ran with the publisher, whatever it has fetched since. Its word already shows that by a promise, and an acknowledgement to the running publisher now counts as a promise of 1. No byte of the wire or the log moves.
If two thirds of those that ran with it would be too few to name a closing, the node asks on. With signers it believes that many members of an earlier roster. With none, that many of the lowest ids raise the doubt of [7.3](7.3-joiners-never-get-a-leavers-orders.md#with-no-entry).
With no signers they must also be two ninths of the witnesses, since the first part could spread only if a third were there. That keeps two colluders with low ids from stalling a large venue.

The ninth core tester then found a stall, [34.2](34.2-leavers-last-stray-keeps-new-disks-from-caught-up.md), and a way round, [34.3](34.3-joiners-that-restart-never-ask-for-the-rest.md), whose entry has the cost.

**Tests.** The tests of a founder that missed an order, in `crates/proto/tests/venue/elders.rs`, fail without the fix. Two more there guard against a stray and against false founders. The tester's script now passes on real daemons, with signers and without.

## Since rosters are always signed

Now that [every change is a signed roster](../signed-history.md), only the signed form can arise. Its tests stay, and those of the doubt went with it.
