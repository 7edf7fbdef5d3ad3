# 28.1: Old members pass for newcomers, and take a gap for accepted orders that their publisher holds

The eighth core tester, a model, found it. Its grade is Loss, and it is fixed. By reading, it is a regression that came with the fixes for 23.4 and 26.2.

## The promise

An accepted order reaches every subscriber unless its publisher loses its disk or leaves (D2). A `gap` is only for orders that are past retention at their publisher too (D11).
The entry for 23.4 says that a node must wait for a publisher that "may have been cut off with a few peers, and still hold accepted orders that nobody else has".

## How it shows

In a venue of four founders, nodes 1 and 2 are cut off from 3 and 4. Node 1 accepts 3,000 orders, and node 2's log wraps. Node 1 is stopped for 10 s, and the cut heals meanwhile. It returns on its own disk, and confirms again.
A subscriber that stayed on node 4 is told `gap`, and is shown about 850 of the 3,000. No member ever joined. Any one of these is enough:

- They were node 1's first orders.
- Node 3 gets a new disk as the cut heals. It then takes the gap, and is the second vote for node 4.
- Node 3 was told a gap in that chain long before, as any node is that got its disk after the logs wrapped, and only restarts as the cut heals.

Without that, the nodes wait for node 1, and show all 3,000.

The tester showed it with a script on real daemons, which passes with the fix.

## The cause

`Repair::advance` in crates/proto/src/repair/mod.rs sets `Retention::is_new` if the head is zero, or at any start of a node that has ever had a gap in the chain. `Poll::newcomers` in repair/retention.rs then counts every stuck peer
whose id is above the publisher's and the lowest voter's, though it is a founder that has run all along. So one peer's word that it has retired the orders is a quorum. The ids do not show who joined later, and an answer does not say whether its sender is new.

## The fix

Unless the publisher has left, or has said that it lacks the hole too, a node now counts stuck peers only if neither it nor they ever ran with the publisher. A promise or an acknowledgement in the word shows that, as for [23.2](23.2-joiners-with-a-first-part-never-ask-for-the-rest.md).
The poll asks for it with an `Inquire` that names no batch. A new field in `Fetched` would have been simpler, but would have stopped all repair between builds during an upgrade.

Members that have all lost their disks still look like joiners. So a gap can still take the place of accepted orders while the publisher is down, if the new disks and those that have retired the orders are two thirds of the draw.
`members_with_new_disks_wait_for_the_orders_that_a_publisher_accepted_during_a_cut` in `crates/proto/tests/venue/holders.rs` shows it, and is expected to fail. The first version also left a founder and the joiners waiting for each other, which is [34.1](34.1-one-stale-member-keeps-joiners-from-a-chain.md).

**Test.** `members_that_ran_with_a_publisher_wait_for_the_orders_that_it_accepted_during_a_cut` in `crates/proto/tests/venue/holders.rs` has the three forms.

## Since the tape decides

Only final orders can be a gap, since [repair goes by the tape](../history-by-the-tape.md). The test with new disks now passes.
