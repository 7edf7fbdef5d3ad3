# 28.6: Lost datagrams let a new disk take orders within seconds, before it has the history

The eighth core tester, a model, found it. Its grade is Wrong, and it is fixed. It is a way round the fixes for 19.7 and 26.4.

## The promise

A new node refuses orders until it has caught up (F10), and `caught_up` is false while it lacks what most peers hold (O11).

## How it shows

In a venue of five that loses 25% of its datagrams, node 3 starts on a new disk. In 5 of 58 starts it took orders after 1 to 4 s, and lacked the last confirmed order for up to 20 s more. With the history under a revoked key, 12 of 59 starts did.
About half of them said `caught_up` at that moment. With a revoked key and 10% lost, none of 58 did.

The tester showed it with a script on real daemons, which passes with the fix.

## The cause

This is by reading. There are two ways past the 10 s of patience, both in crates/proto/src/repair/want.rs.

- Rounds begin with the first claim, before three peers have answered the sweep. Until then `Want::is_firm` is false, so three lost rounds strike a peer out. It is not asked again, so the chain may never be firm.
- An inquiry whose answers were lost is `Finding::Unanswered`, which sets `Retention::is_unprovable`. No genuine batch waits yet, so `Want::lets_node_start` lets the node start after six failed rounds.

As in 28.3, neither asks whether most peers hold what the node lacks.

## The fix

No claim of the sweep is struck out while the node still sweeps, or is out of touch. An inquiry that too few answered no longer skips the 10 s of patience, if three peers claim the chain.

**A wrong guess.** The first version kept that patience after every failed inquiry. In the checker's seed 28, eleven nodes that restart together beside three revoked keys then waited 30 s for each other, and confirmed 960 orders in place of 15,000 (simulated).

**Tests.** `a_new_disk_takes_no_order_because_the_answers_about_an_ended_key_were_lost` in `crates/proto/tests/venue/holders.rs`, and the second test of [28.3](28.3-cut-lets-a-new-disk-start-without-history.md).
