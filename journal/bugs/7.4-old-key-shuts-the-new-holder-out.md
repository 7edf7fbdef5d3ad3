# 7.4: One order under a revoked key keeps the new holder's confirmed orders from a late node

Found by the core tester, a model. Its grade is Loss, and it is fixed.

## The promise

A confirmed order of an honest publisher reaches every subscriber, also across a change of key. An order that one subscriber is shown reaches all or
is told `abandoned`, and each subscriber is told of a new holder (D1, D9, R16).

## How it shows

In a signed venue of five, node 2 is cut off while the signers revoke node 1's key. The new holder starts on another host and confirms orders. The old
host then sends node 2 one order, under a venue file that lists only those two. The partition heals, and node 2 takes up the revocation. It never gets
any order of the new holder, old or new, while its health is perfect. Its subscribers keep the thief's order, and get no `key_replaced`, `abandoned`,
`fork` or `gap`. With the old host left off, all is right.

## The cause

A node takes an opening that builds on its head with no word from the witnesses, whatever its number (`Streams::place` in
crates/proto/src/stream/place.rs). The thief's opening is later, so its number is above the new holder's, which needed no promise from node 2.
`Streams::has`, `Core::take_in_proven` and `Core::handle_claim` then drop whatever ends at or below the head, so the new holder's batches count as
repeats and no contest opens. Nothing looks at the head again when its key ends, although that head lies past the closing. By reading, a restart of
the new holder mends it only if its clock has passed the thief's number, which the thief chooses, and the node is meanwhile lost as a witness too.

## The fix

The new holder's opening lies in the jump of the thief's. So the node [appeals](../reviews-and-appeals.md), the witnesses object, and it goes back to where the two branches part. Its subscribers are told `abandoned` of the thief's order.
The cost is that of [bug 2.9](2.9-dishonest-publisher.md), which has the same cause.

An unchanged daemon can no longer play the thief, since it takes no order while its peers hold another roster. `an_opening_by_the_thief_of_a_revoked_key_does_not_shut_the_new_holder_out` in `crates/proto/tests/venue/withdrawals.rs` shows it.
