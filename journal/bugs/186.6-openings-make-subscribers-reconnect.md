# 186.6: One member makes an honest node's subscribers reconnect, and miss others' instants (open, no test in CI)

A model found it by reading, and showed it on unchanged daemons with [one false member](../checking-the-cores-guards.md). It breaks the promise that a subscriber gets each order at its instant, and "Colluders cannot make an honest peer late".

**How it showed.** Six times a second, a member that is no clerk showed one node an opening, and the clerks another. Empty batches bar nobody. `evencast subscribe` at that node made a new subscription for each pair, and got 8 to 9% of an honest member's orders as `replayed`, in four runs of four. On a local socket those were 7 to 9 ms late at the median, and up to 42 ms. The controls showed all nodes the same opening, and had one subscription and no such order. Python's subscriber reconnected in the same way. A subscriber that is farther from its node, or has a large cursor, should lose more.

**Cause.** A subscriber follows an opening before it is final. When that is abandoned, `Stream::abandon` (crates/client/src/cursor/mod.rs) says that a jump was undone, and `Subscriber::next` drops the connection, to ask again for that one publisher. That was made for a publisher that loses two disks in a row. The core passes on one proof of abandonment in 2 s, but nothing limits the abandonments themselves.

**Elsewhere, by reading.** `Diverged` drops the connection for one publisher's sake too. The member chooses the node and the moment, so it can blind a rival's traders just when it matters.

**Proposed fix.** Let a subscriber move one publisher's position on its open connection. Or have the node tell of an opening only once it is final, since an honest publisher takes no order before then.

**Test.** `tests/open_bugs/member_finds/openings_make_subscribers_reconnect.py`.
