# 23.5: One unconfirmed order of a member that has left keeps other nodes from `caught_up` for good

The sixth core tester, a model, found it. Its grade is Stuck, and it is fixed. It is a regression that came with the fix for 16.2. d957075 passes.

## The promise

Once the faults end, no warning stays (D15). docs/guarantees.md says that a node withholds `caught_up` only where the venue file does not say who ran when a key ended, and that an entry in `departures` ends that.

## How it shows

In a venue of five with no signers, node 1's first order reaches only node 2, and `venue remove` takes member 1 out. The file has the right entry. Nodes 3 and 4 later replace their disks, one at a time.
Node 5, to which nothing has happened, then stops saying `caught_up`, and its log says to keep the earliest members' disks. Once it has replaced its disk too, nodes 3 and 4 do the same, and a restart does not help.
The venue has not grown, and nobody is dishonest. A revocation in place of the removal has the same effect. All is right if the order reached every node.

## The cause

New disks have lost their promises, so they answer `is_new`. In `Inquiry::other_juries` in crates/proto/src/confirm/inquiry.rs, `has_history` is false for every venue with no signers, whatever its `departures` say, so the lowest ids are asked.
`earliest_holder` takes a run of one id where the publisher's id is 1 or 2, and the one holder of the stray is two thirds of that run. `Finding::Unvouched` then overrides even a finding that the chain is final.

## The fix

Where `departures` names the publisher, one holder alone no longer raises a doubt. Nor does a run of ids that leaves out the asker, if the asker has itself given the publisher a promise. A chain that becomes final ends any doubt.

The first of those hid the orders of a venue of two, and [23.7](23.7-joiners-miss-the-orders-of-one-of-two-founders.md) narrowed it. New disks now pass on that a stray was never confirmed, or that a chain is final.

A stray at just the lowest ids can still raise the doubt, if nearly all others that ran with the publisher have lost their disks while its holders were away, so that nobody was offered it.
`a_stray_whose_holders_were_away_while_all_other_disks_were_replaced_raises_no_doubt` in `crates/proto/tests/venue/elders.rs` shows it, and is expected to fail.
Those nodes [hear what joiners would hear](7.3-joiners-never-get-a-leavers-orders.md#with-no-entry) of a confirmed order.
To lower the entry's `last_id` to the highest holder gives everyone the order, and ends the doubt.

`a_leavers_stray_at_the_lowest_id_keeps_nobody_from_being_caught_up` in `crates/proto/tests/venue/elders.rs` shows it.

## Since rosters are always signed

It is closed. Now that [every change is a signed roster](../signed-history.md), the doubt is gone, and the test that was expected to fail passes unchanged.
