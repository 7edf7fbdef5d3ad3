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

A node that was itself away, or has a new disk, never saw the opening. When its peers say that a hole is past retention, they name every jump that they know past
its head. It writes each one that over half of the random poll name into a word, and its log keeps it like any other.

At first they named only a jump over the asker's own head. A subscriber that had seen the stray elsewhere was then not told, and new disks soon outvoted the nodes
that knew ([11.8](11.8-new-disks-outvote-a-jump.md)).

## Options, and the cost

A proof of a fork would not do, since it is recorded before the witnesses consent. A third of the poll would not do either: with 15% colluders, 4 of
12 are false 9% of the time (computed), and could have confirmed orders abandoned.

A word grows by 16 bytes. An answer that tells of retention grows by 16 bytes for each jump, so by about 1 KiB at most, and a gap takes one more word for each.

No node can know of the jumps that release 0.2.0 retired, or of more than a publisher's last 64.

## Tests

`a_gap_does_not_hide_an_abandonment` in crates/api/tests/server, `a_jump_outlives_its_opening_and_a_restart` in crates/store, and jumps.rs in
crates/proto/tests/venue.
