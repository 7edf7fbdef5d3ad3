# 91.2: A node with a new disk gave a `gap` over orders that were 50 s old (open, no test in CI)

The developer of the clients' fixes, a model, met it once in [seven records of clients under faults](91-leads.md), on real daemons at 2a71da4c.

**The promise.** Every log keeps at least 90 s, and confirmed orders are a `gap` only if they are too old for the peers' logs.

**How it showed.** Five nodes had logs of 2 MiB, on seed 9107. Node 1 lost its disk eight times in two minutes, and node 4 once. A replay from the beginning at node 1, 27 s after its last start, got a `gap` over node 3's orders. The last of those was 50 s old. No fault had been in force for 14 s, and replays at the other four nodes gave that order.

**Cause.** It was not traced. The node may not have fetched that part of the log yet, or may have given it up. It could be a form of 80.7.

## State

It is open. It has not been repeated, and no fix has been tried.
