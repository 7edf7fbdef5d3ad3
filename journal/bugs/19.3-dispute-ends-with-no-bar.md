# 19.3: A publisher gives numbers two meanings and is not barred, and a returning subscriber may be told no `fork`

The fifth core tester, a model, found it. Its grade is Wrong, and it is fixed. It is a way round the fix for 2.9.

## The promise

A publisher that signs two batches with the same number is barred, and every subscription is told (D18). The known issue 2.9 says that a subscriber which keeps the false version "is told `fork`",
and docs/guarantees.md asks it to read that publisher again on that sign.

## How it shows

Two processes with one key sign orders under the same numbers. One node is given the version that ends higher. The publisher then starts again on the other, which the witnesses confirm.
The node goes back, and shows other orders under numbers that it has shown before. But no node bars the member, which goes on confirming orders.

A subscriber that was away is told `fork` with `equivocated` false, and `abandoned` of only the last false orders. That is just what an honest lost disk looks like. It keeps 21 false orders, and lacks thousands of confirmed ones.
If the key was revoked before the node went back, as a stolen key would be, that subscriber is told no `fork` at all. If the two versions change places, all nodes bar the member.

## The cause

A dispute looks only at the two batches where the versions part. Those are two openings, so `Fork::kind` in crates/proto/src/wire/fork.rs calls their fork an abandonment, and `handle_compared` in engine/chains.rs records no bar.
The node then drops its version, which held one half of the proof, without comparing it with the batches that it fetches under the same numbers.

`Subscription::open` in crates/api/src/subscription.rs tells a new subscription of an abandonment only if its later batch passes over the cursor. `Feed::check_refused` does nothing once the true chain has passed the cursor,
although the cursor lies in the branch that the log names as refused.

## The fix

- Before it goes back, a node compares the true opening with its own batch at that number.
- It keeps the opening that it has left, and compares it with the true batch that later comes to its numbers. That costs one look in a map, which is nearly always empty, for each batch.
- A new subscription is told of the `fork` if its position lies in the branch that the node has refused, even if the key has ended.

Either comparison gives a proof of equivocation, which bars the member if its key still holds. A false version that meets the true one's numbers only after a second opening of its own can still escape the bar, since the node keeps one opening. Its subscribers are told `fork` all the same.

`versions_that_part_at_an_opening_and_meet_farther_on_get_their_publisher_barred` in `crates/proto/tests/venue/disputes.rs` shows the bar, and `a_subscriber_that_may_have_read_a_refused_version_is_told_of_the_fork` in `crates/api/tests/server/subscribing.rs` the event.
