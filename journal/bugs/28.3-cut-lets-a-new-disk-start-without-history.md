# 28.3: A cut of over 10 s lets a new disk take orders before it has the history

The eighth core tester, a model, found it. Its grade is Wrong, and it is fixed. It is a way round the fixes for 2.11 and 19.7.

## The promise

A new node refuses orders until it has caught up (F10, and docs/running-a-node.md). A lost disk counts against confirmed orders until then (D1), so operators wait for that sign.

## How it shows

In a venue of five on slow links, node 3 starts on a new disk, and is cut off for 12 s while it fetches the history. As soon as the cut heals it takes and confirms orders, with 17 of the venue's 5,000. The rest came 31 s later.
If the cut began within its first second, it also says `caught_up` at first. After a cut of 5 s, it refuses orders until it has them all.

The tester showed it with a script on real daemons, which passes with the fix.

## The cause

`CatchUp::has_hope` in crates/proto/src/repair/catch_up.rs ends 10 s after the first round that brought nothing, and counts time in which the node is cut off. `Want::lets_node_start` then takes the chain for one that cannot be fetched,
and `has_started` is set for good during the cut. Unlike the limit of 45 s, that path does not ask whether most peers hold what the node lacks.

## The fix

A node that is out of touch gives up on no chain, and the rounds that failed before it came back no longer count. The limit of 45 s had the same flaw, if the cut began before the node had found that it lags. It now also takes 3 s in touch.

That passed in the pure core, but 5 of 16 real starts were still early. Their cut had come during the sweep, and the few claims that had arrived were struck out in it. No such claim is struck now, and none of 24 starts was early.

**Tests.** `a_cut_does_not_let_a_node_start_without_the_history` in `crates/proto/tests/venue/catching_up.rs` has cuts of 12 and 50 s, and the next test there a cut during the sweep.
