# 11.6: A publisher that was paused or cut off while the roster changed confirms on its old one, and loses the order

Found by the third core tester, a model. Its grade is Loss, and it is fixed. It is a way round the fix for 2.2, which checks the roster only at a start.

## The promise

An order is confirmed only once two thirds of its witnesses have it on disk, and it is then never withdrawn, even if its publisher loses its disk (D16, D1). No witness here loses a disk or colludes,
and every joiner has caught up before the next is admitted.

## How it shows

In a signed venue of four, node 1 is paused or cut off while three members join, one at a time. It returns in a partition with nodes 2 and 3, which both hold the newest roster. It is given an order, and tells `confirmed`
with two of its six witnesses. It then gets a new disk on the other side, where four witnesses promise its opening. When the cut heals, nodes 2 and 3 withdraw the confirmed order, and it stands on no node.
If node 1 was not away, it confirms nothing in that partition.

One replaced member is enough: node 5 joins, and node 3 is removed but still runs. Node 1 then confirms with node 2 and the removed node 3.

## The cause

`Witnesses::tally` in crates/proto/src/confirm/witnesses.rs counts a quorum on whatever roster the node holds, and `Frame::Ack` does not say on which roster it was given. A witness acknowledges
whatever its own roster is, even one that no longer lists it. `RosterCheck::passes` in repair/roster_check.rs guards only a start, and `Core::refusal` in engine/mod.rs does not look at `roster_agreed`.
So a node that returns without a restart confirms on its old roster until it takes the new one. By reading, that takes half a second or more, 1.5 s longer if it missed a removal or a move, and in a venue with no signers
as long as its file is stale.

## The fix

An acknowledgement carries a print of the publisher's witnesses by its sender's roster, or zero if the sender is not among them. The publisher counts it only if that is a print of its own witnesses, now or earlier in this run. It keeps the others, and counts again when its roster changes.

| Option | Verdict |
|---|---|
| Refuse orders while `roster_agreed` is false | That is known only after some pings, and the order is confirmed before. |
| Demand the same roster | While a change spreads nobody would confirm, and with no signers that can take hours. Every change of a key or rule would count too. |
| **Demand witnesses that the publisher knows of** | Only a publisher that is behind waits, and only for a change of its own witnesses. |

The cost is four bytes in each acknowledgement, and that wait.

`a_publisher_that_has_missed_a_change_of_its_witnesses_confirms_nothing_until_it_has_the_roster` in `crates/proto/tests/venue/confirmations.rs` shows it.
