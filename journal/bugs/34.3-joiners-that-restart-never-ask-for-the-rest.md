# 34.3: Joiners that restart with a first part of an ended key's chain never get the rest

The ninth core tester, a model, found it. Its grade is Loss, and it is fixed. It is a way round the fix for 23.2, and no regression: 8dbe794 has it too.

## The promise

A confirmed order reaches every subscriber (D1). docs/guarantees.md says that joiners which were listed before a key ended get its orders where there are signers.

## How it shows

In a venue of four with a signer, node 1 confirms an order while node 4 is down, and stops. Nine members are listed, and member 1 is removed. Node 4 and the joiners start while nodes 2 and 3 are down, and the joiners get node 1's earlier order.
They restart one at a time, and nodes 2 and 3 return. Half a minute later node 4 and all nine say `caught_up`, without the confirmed order or a `gap`. If no joiner restarts, all get it.

The tester showed it with a script on real daemons, which passes with the fix.

## The cause

`Unvouched::unknown` is kept only in memory. Without it, `Inquiry::fewest_holders` in crates/proto/src/confirm/inquiry.rs assumes that a third of the witnesses ran with the publisher, since the first part has spread.
With signers that does not follow, because one elder's word spreads it. So the node wants three holders among the elders, and the order has two.

## The fix

Two thirds of an earlier roster are now enough too, if they are at least two, and two thirds of all who say that they ran with the publisher. To keep `unknown` on disk would have changed the log's format, and would not help a new disk.

**Cost.** Two false founders of three, with a founder's ended key, can add an order once nearly all others have joined or lost their disks since that key ended. That is the second venue of [7.3](7.3-joiners-never-get-a-leavers-orders.md#with-no-entry), which no joiner can tell from this one.
`two_false_founders_add_nothing_with_the_ended_key_once_nobody_remembers_its_publisher` in `crates/proto/tests/venue/elders.rs` shows it, and is expected to fail.

**Test.** `signed_joiners_that_restart_with_a_first_part_still_ask_for_the_rest` in the same file.

## Since the tape decides

A joiner knows each chain's final head, since [repair goes by the tape](../history-by-the-tape.md). The tests are in `crates/proto/tests/venue/joiners.rs`, and none is expected to fail.
