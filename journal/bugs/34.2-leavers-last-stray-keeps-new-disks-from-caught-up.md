# 34.2: A leaver's last unconfirmed order keeps new disks from `caught_up` for good

The ninth core tester, a model, found it. Its grade is Stuck, and it is fixed. It is a regression that came with the fix for 23.2, and 8dbe794 passes. It brings 23.5 back for any last order, where that took a first one.

## The promise

Once the faults end, every node takes orders and no warning stays (D15).

## How it shows

In a venue of eight with no signers, node 1 confirms an order. Its next reaches only nodes 2 and 3, and `venue remove` takes member 1 out. The file has the right entry, and the venue never grows.
Nodes 4 to 8 later replace their disks, one at a time. The fourth never says `caught_up`, and in the end none of the five does. If the key is revoked instead, the new holder on a new disk also refuses orders as `catching_up`.
All is right if the last order reached every node.

The tester showed it with a script on real daemons, which passes with the fix.

## The cause

A new disk has lost its promise, so it now answers `is_new` even once it holds every confirmed order. `Inquiry::fewest_holders` in crates/proto/src/confirm/inquiry.rs then finds that three ran with the publisher, and that two holders are enough.
`has_history` is false in every venue with no signers, so the lowest ids are asked, and the two holders raise a firm doubt.

## The fix

A new disk that is offered the stray hears that over a third of the witnesses ran with the publisher and hold nothing more. It notes that in its word, as for a first order in [23.7](23.7-joiners-miss-the-orders-of-one-of-two-founders.md), and then answers as they do. The note counts as no promise anywhere else.

The first test of 23.2 missed this because it had ten members. There the chain became final, which new disks passed on already. Among eight, too few witnesses lack the stray for that.

The doubt can still come if the stray's holders are away while those disks are replaced. See [23.5](23.5-a-leavers-stray-keeps-nodes-from-caught-up.md).

**Test.** `a_stray_at_the_two_lowest_ids_raises_no_doubt_though_every_other_disk_is_replaced` in `crates/proto/tests/venue/elders.rs`.
