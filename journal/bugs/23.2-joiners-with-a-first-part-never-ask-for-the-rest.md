# 23.2: Joiners that get the first part of an ended key's chain never ask the elders for the rest

The sixth core tester, a model, found it. Its grade is Loss, and it is fixed with signers, and open without. It is a way round the fix for 21.4, and no regression: d957075 has it too.

## The promise

A confirmed order reaches every subscriber (D1). docs/guarantees.md says that joiners which were listed before a key ended get its orders where there are signers, and do not say `caught_up` where there are none.

## How it shows

In a venue of five with no signers, node 1 confirms an order while node 5 is down, and stops. Seven members are listed, member 1 is removed, and node 5 and the seven start. The joiners get node 1's earlier order,
and say `caught_up`. They never get the later one, and are told no `gap`. If node 5 stays up, all get both.

With signers and four founders, the same happens if the founder that missed the order is the only one up in the joiners' first seconds. It lasts after the other two have returned.

`tests/open_bugs/core_finds/joiners-with-a-first-part-never-ask-for-the-rest.py` shows the first form.

## The cause

`Inquiry::other_juries` in crates/proto/src/confirm/inquiry.rs asks the members of earlier rosters, or the lowest ids, only if under a third of the witnesses know the publisher at all.
A joiner that has fetched any first part of the chain no longer answers `is_new`. The holders of the rest are under a third, and nobody asks them again.

## The fix, with signers

A node now remembers, until the publisher runs again, that most witnesses did not know it. A leaver's chain is also never final while the members of an earlier, smaller roster may hold more.
Without that, the founder that had missed the order called the chain final before the joiners had fetched the rest. `joiners_that_get_a_first_part_from_one_founder_ask_the_others_for_the_rest` in `crates/proto/tests/venue/elders.rs` shows it.

## What is left

In the first form, a third of the witnesses know the publisher from the start, so there is nothing to remember. With that fix, four of the script's seven joiners still said `caught_up` without the order.

What a joiner then hears is a chain that a third hold, and one more order at a few low ids. Any leaver's last unconfirmed order looks like that once disks have been replaced. To doubt it would make [bug 23.5](23.5-a-leavers-stray-keeps-nodes-from-caught-up.md) common, so that was not built.
To remove a member, or revoke its key, before listing those who would more than double the venue avoids it.
