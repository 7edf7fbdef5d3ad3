# 124.1: A node that is cut off tells a gap over orders that its peers hold

A tester, a model, noted it in [115](115-leads.md), and a script showed it in two runs of two: a node that was cut off for 8 s gave a resuming subscriber half of the orders, and a `gap`.

**Cause.** `Filling::is_hopeless` gave a replay's hole up after 3 s in which nothing came, whoever had answered. The search of a node that catches up had long had the right rule, and the backfill of damage had half of it.

**The fix.** Silence counts only once two thirds of a round, or most of the clerks, have answered without the range. The wait begins again whenever the node is cut off or paused. That now holds for damage too, which one round after a cut of 90 s could give up.

**Cost.** While over a third of a node's peers and half of the clerks are silent, a replay that needs peers waits.

**A test that was wrong.** `what_a_subscriber_would_miss_comes_from_the_one_peer_that_has_it_and_waits_only_briefly_for_silent_ones` demanded a gap within 5 s while three of five peers were down. The node cannot tell that from a cut, so the case demanded this bug. It now has one peer down, under the same limit.

**Tests.** `a_node_that_hears_nobody_or_only_a_few_tells_no_gap` and the next in crates/proto/tests/venue/replays.rs failed without the fix.
