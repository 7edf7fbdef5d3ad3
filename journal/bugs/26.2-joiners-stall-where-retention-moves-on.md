# 26.2: Members that join together stall at a second hole, if retention moves on while they pass a gap

The seventh core tester, a model, found it. Its grade is Loss. It is a way round the fix for 23.4, and no regression.

## The promise

A confirmed order reaches every subscriber (D1), and what is past retention is a `gap` (D11). As with 23.4, the joiners are over a third of the witnesses.

## How it shows

In a venue of four, node 1 trades steadily until the logs wrap, confirms a last order, and stops. Three or four members join together, while the founders are still retiring its oldest orders, as they do in any venue that trades.
A joiner is told a `gap`, gets three orders, and then gets none of the thousands that all three founders still hold. It takes orders after 30 s. Three joiners stay out of `caught_up`, but four that all stall say `caught_up`. A rate of 20 orders of 4,000 bytes a second is enough.
That lasts until node 1 returns, and what the founders retire meanwhile never reaches it. If the members join one at a time, all get every order.

## The cause

A joiner fetches a few batches from where retention begins, and then polls and searches. The search waits for the silent publisher, and the founders retire more meanwhile. So a second hole follows those batches.
`Poll::newcomers` in crates/proto/src/repair/retention.rs counts only peers whose head is zero. The other joiners have passed the first gap too, so they no longer count, and all wait for each other as before the fix.

## The fix

A node that has never had the chain whole now counts later members that have not got past the hole, whatever their heads. The entry for [23.4](23.4-joiners-cannot-pass-a-gap-while-its-publisher-is-down.md) has the rule.
`members_that_join_together_pass_a_gap_while_its_publisher_is_down` in `crates/proto/tests/venue/holders.rs` moves retention on during the search.
