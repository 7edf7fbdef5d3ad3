# 3.9: a `gap` swallowed `abandoned`

The testers of release 0.2.0's clients, storage and core, who were models, each found it.

## How it showed

A subscriber was shown orders that their publisher then gave up. It came back, or its node did, after the opening had left the logs. It was told a gap
that began just after those orders, so it kept them for good, and saw a retry twice.

## The cause

Only the opening itself told of an abandonment, and retention took it.

## The fix

A log keeps the last 64 jumps of each chain in its checkpoint. Before a gap, the feed asks whether one of them strands the subscriber's position, and
tells `abandoned` first.

A node that was itself away holds the strays and never saw the opening. Its peers name the jump when they say that the hole is past retention. If over
half of the random poll name the same one, the node writes it in a word, and its log keeps it like any other.

## Options, the cost, and what is left

A proof of a fork would not do, since it is recorded before the witnesses consent. A third of the poll would not do either: with 15% colluders, 4 of
12 are false 9% of the time (computed), and could have confirmed orders abandoned.

A word and the answer to a fetch each grow by 16 bytes.

A node knows nothing of a jump in a gap of its own, unless it lay over its own head. Nor does it know of those that release 0.2.0 retired. A
subscriber that moves to such a node gets only the gap. `a_node_learns_of_a_jump_in_its_own_gap` shows that, and is expected to fail.

## Tests

`a_gap_does_not_hide_an_abandonment` in crates/api/tests/server, `a_jump_outlives_its_opening_and_a_restart` in crates/store, and jumps.rs in
crates/proto/tests/venue.
