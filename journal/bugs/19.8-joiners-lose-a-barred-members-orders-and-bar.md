# 19.8: Members that join together never get a barred member's confirmed orders, and enough of them lift its bar

The fifth core tester, a model, found it. Its grade is Loss, and it is fixed. Its first form is a way round the fix for 2.9, and its second came with the fix for 9.15. It was shown on a build from before the fix for 16.2.

## The promise

A confirmed order reaches every subscriber (D1, D17). A bar belongs to the member, and no change of key lifts it (D18). As in 7.3, the orders were on every disk before anyone joined, and the harm comes after the joiners have caught up.

## How it shows

In a venue of five, member 1 equivocates and is barred. All four peers hold its confirmed orders, and its key is revoked.

- If three or five members then join together, all or most of them never get those orders. They are told no `gap`.
- If ten join together, none of them takes the bar, and the four founders lift theirs. Member 1 starts on its new key and a new disk, and trades again. The founders then give up its confirmed orders, which stand on no node.

All is right if the same members join one at a time. The tester's script shows the first form, and the second with `JOIN=10`.

## The cause

For a barred member, `Inquiry::ask` in crates/proto/src/confirm/inquiry.rs needs a decisive number of the present witnesses to name a batch, and asks no elders. A joiner learns of the bar before it has fetched the chain, so joiners never add to that number.

`Hearsay::handle_proof` and `BarChecks` in confirm/bars.rs both count among the present witnesses. The founders are under a third of those, so no joiner takes the bar from them. Each joiner then answers that it has none,
which the founders take to mean that the venue never barred the member.

## The fix

Joiners that hold nothing of the chain now [count towards ruling other versions out](19.2-bar-and-one-lost-disk-hide-confirmed-orders.md), which mends the first form. Where they are too many for that,
two thirds of [the elders](16.2-joiners-miss-a-revoked-keys-orders.md) can name the closing, and can give the bar. A bar is lifted only if the elders cannot uphold it either.

With no signers, that takes the entry in `departures` that `venue revoke` writes. If the key was revoked by hand, joiners that are over two thirds still lift the bar, though they do not say `caught_up`.

`joiners_get_a_barred_members_orders_and_take_its_bar` in `crates/proto/tests/venue/elders.rs` shows it.

## Since rosters are always signed

Now that [every change is a signed roster](../signed-history.md), no key can be revoked by hand, so the form that was left is closed.
