# 7.3: Members that are admitted together never get the confirmed orders of one that has left

Found by the core tester, a model. Its grade is Loss, and it is fixed.

## The promise

A confirmed order reaches every subscriber, even if its publisher leaves, and only what is past retention is missing, as a `gap` (D1, D11).
docs/guarantees.md asks that under a third of the witnesses have just joined. But here the order was on every disk before they joined, and the loss
comes after they have caught up.

## How it shows

In a venue of four, node 1 confirms an order and later leaves. Seven members are then admitted at once, with no fault at all. They say `caught_up`,
and their replays lack the order, with no `gap` or other event. The three founders then replace their disks, one at a time, each catching up first.
The order is then on no node. If the seven are admitted one at a time, all ten nodes keep it.

## The cause

`witnesses_of` in crates/proto/src/confirm/jury.rs draws a leaver's witnesses from the present roster, and not from the one that it left. So its three
holders are under the third that `Inquiry::conclude` in confirm/inquiry.rs needs for a closing. The joiners cannot prove the batches,
`Retention::do_most_lack` in repair/retention.rs lets them start without, and `inquiry::answer` then has them say that the chain is final where they
stand. A leaver signs no later batch to walk back from.

## The fix

A signed roster says who was a member when the leaver left. If those are at most half of the venue now, a late node also asks them for the closing, and believes a third of their original number. It does not call the chain final while that many of them have
not said so. That costs one more round of questions. `members_that_are_admitted_together_get_the_orders_of_one_that_left_before` in `crates/proto/tests/venue/old_rosters.rs` shows it.

## With no signers

A venue with no signers keeps no history, so a joiner cannot tell who was there. Two ways round that were rejected:

- To count only the witnesses that say they were there would let a few colluders among the joiners outvote the founders, with the leaver's key.
- To believe the members with the lowest ids would let one false founder of three forge any leaver's orders, however large the venue had been.

No rule among the nodes can do it. Three honest founders of ten look to a joiner just as three colluders with the leaver's key would. Only the venue file, which every node trusts, can tell them apart. So `venue remove` now writes the highest id
of that moment in the file's `departures`, and ids only rise. A venue with signers asks its founders about a member that left before the founding.

`joiners_get_a_leavers_orders_in_a_venue_with_no_signers` shows the fix.

## With no entry

A file of an earlier release, or one that is edited by hand, has no such entry. `venue add` now writes one for each retired id that lacks it, before it lists the joiner. That leaves joiners that are listed by hand,
keys that were revoked with no entry, and [joiners that were listed first](21.4-leaver-removed-after-the-joiners-were-added.md).

No rule can get the orders to those joiners safely. Take two venues whose files are the same, with members 2 to 11 and the retired id 1.

1. Members 2, 3 and 4 are honest founders that hold member 1's confirmed order. The other seven joined after it had left.
2. All ten were there, and member 1 never published. Members 2, 3 and 4, who are under a third, have made an order up. The other seven have replaced their disks one at a time, and so no longer know that they were there.

Both are within the conditions, and a joiner gets the same datagrams in both. It must show the order in the first, and must not in the second.

So it neither shows the order nor claims to have everything. If a third of the witnesses never knew the publisher and under a third did, it asks the members with the lowest ids. If two thirds of some run of those hold more,
it stays out of `caught_up`, never calls the chain final, and names the publisher in its log. A founder with a new disk does the same, so an operator who waits for `caught_up` loses no copy. An entry in the file ends that.

The cost is that the second venue is not `caught_up` either, until a false member is removed. That takes two thirds of all ids below the publisher's, and a publisher that is down and that few witnesses know.
`joiners_are_not_caught_up_until_the_venue_file_says_who_was_there` in `crates/proto/tests/venue/elders.rs` shows it.

## Since rosters are always signed

Now that [every change is a signed roster](../signed-history.md), the rosters always say who was there. The commands write no `departures`, and the doubt of the lowest ids is gone. What is left is in [21.4](21.4-leaver-removed-after-the-joiners-were-added.md).
