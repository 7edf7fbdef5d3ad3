# 23.1: The remedy for orders that joiners cannot prove withdraws them, if the publisher's disk is new

The sixth core tester, a model, found it. Its grade is Loss, and it is fixed. It is a way round the fix for 21.4. It is no regression, since d957075 loses the order too, but the advice that leads to it is new.

## The promise

A confirmed order outlives its publisher's disk and key (D1). Where joiners cannot prove the earliest members' orders, docs/guarantees.md says to keep those members' disks, and to start the publisher under its new key.
As with 16.2, the joiners are over a third of the witnesses.

## How it shows

In a venue of four with no signers, node 1 confirms an order and stops. Seven members are listed, its key is revoked, and the seven start. They rightly do not say `caught_up`, and their logs name node 1.
Node 1 then starts under its new key on a new disk, as it would after a theft. It is ready within a second. All three founders drop the confirmed order, although they kept their disks, and every node says `caught_up`.
If node 1 keeps its disk, or if the key is revoked before the seven are listed, all nodes get the order.

## The cause

This is by reading. `Finding::Unvouched` only holds back `caught_up`. `handle_recover` in crates/proto/src/engine/chains.rs still gives a promise for such a chain, and the joiners consent to an opening that builds on nothing.
They are two thirds of the witnesses, so the founders go back. `Unvouched::review` in repair/ended_keys.rs forgets the doubt as soon as the publisher is up, on the ground that a publisher proves its own past,
which one with a new disk cannot. Nor does the publisher hold back its opening when it finds its own chain unvouched.

## The fix

A node that finds two or more of the earliest members holding what it cannot prove now keeps that doubt while the publisher runs. It gives no promise to a start that lacks those orders. A publisher with its disk starts as before.
One with a new disk refuses orders until `departures` is corrected, and then builds on the confirmed ones.

The cost is that two false members with the lowest ids can hold up the start of another early member, if most witnesses have never known it. A lone holder cannot.

`joiners_that_cannot_prove_the_orders_let_no_new_disk_open_past_them` in `crates/proto/tests/venue/elders.rs` shows it.
