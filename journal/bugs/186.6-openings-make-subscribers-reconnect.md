# 186.6: One member makes an honest node's subscribers reconnect, and miss others' instants

A model found it by reading, and showed it on unchanged daemons with [one false member](../checking-the-cores-guards.md). It breaks the promise that a subscriber gets each order at its instant, and "Colluders cannot make an honest peer late".

**How it showed.** Six times a second, a member that is no clerk showed one node an opening, and the clerks another. Empty batches bar nobody. `evencast subscribe` at that node made a new subscription for each pair, and got 8 to 9% of an honest member's orders as `replayed`, in four runs of four. On a local socket those were 7 to 9 ms late at the median, and up to 42 ms. The controls showed all nodes the same opening, and had one subscription and no such order. Python's subscriber reconnected in the same way. A subscriber that is farther from its node, or has a large cursor, should lose more.

**Cause.** A subscriber follows an opening before it is final. When that is abandoned, `Stream::abandon` (crates/client/src/cursor/mod.rs) says that a jump was undone, and `Subscriber::next` drops the connection, to ask again for that one publisher. That was made for a publisher that loses two disks in a row. The core passes on one proof of abandonment in 2 s, but nothing limits the abandonments themselves.

**Elsewhere, by reading.** `Diverged` drops the connection for one publisher's sake too. The member chooses the node and the moment, so it can blind a rival's traders just when it matters.

**The fix.** While its tape runs, a node tells a subscriber of an opening only once that is final. An honest publisher takes no order before then. The publisher's later batches wait behind the opening, as they do for a firm. That delayed honest orders where the node's tape lagged, so an opening is now also shown once its member builds on it, unless that member has lied before ([200.3](200.3-a-held-opening-delays-honest-orders.md)). The libraries are unchanged, so those of 0.5.0 gain too.

We weighed two other ways. A client could skip the new subscription when the abandoned jump passed over nothing, but the member can make it pass over something. A request that moves one publisher on an open connection would have changed the API and three libraries.

**What it costs, and what remains.** `restart` comes with the opening's block. A subscriber that begins from now inside a false opening still reconnects once for it. A node whose tape is over 3 s behind shows openings at once, as before. `Diverged` for two versions of a batch bars the member, so that comes once.

**Tests.** crates/api/tests/server/openings.rs. The script, `tests/open_bugs/member_finds/openings_make_subscribers_reconnect.py`, needed a patched build and is in the history. In one run each, it had 65 subscriptions and 233 of 3,000 orders replayed before the fix, and one subscription and none after it.
