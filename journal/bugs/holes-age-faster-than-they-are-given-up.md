# A new disk at the edge of retention gave up holes more slowly than they aged

The simulated campaign with gaps and rosters found it, in one seed of 90. Its grade is Loss.

## How it showed

A node with a new disk caught up from the edge of its peers' retention while 5% of the packets were lost. That left hundreds of small holes, which soon passed retention. It gave up one every 0.85 s, and meanwhile asked for no later one.
So later holes passed retention in their turn. Half a minute after the last fault it was still 115 s behind, and its subscribers lacked 58,060 deliveries of confirmed orders (simulated).

## The cause

Each hole took a fetch, a poll and a search of its own, which is three round trips to the farthest peer.

## The fix

The answers about one hole say where each peer's retention begins. So they also serve for the next holes below that, up to 128 at once, unless the search has found anyone who holds something there.

`many_holes_past_retention_are_given_up_together_and_those_that_one_peer_holds_are_not` in `crates/proto/tests/venue/gaps.rs` shows it.
