# Orders across nodes

Five wrong answers had one cause: **an order's id, and its place among a trader's orders, mean something only at the node that took it.** Several endpoints and writers let a client change nodes, and each bug was a place where it still leaned on that one node's memory.

| Bug | What only one node knew | Where it is written now |
|---|---|---|
| 60.1 | That an id is a writer's | In the id, whose last 64 bits are fixed |
| 60.10 | That one order comes before the next | In a signed expiry, which the tape enforces |
| 60.11 | That a turn was sent before | In the order's firm, writer and turn, which a cursor remembers |
| 60.3 | What became of an order | Still at that node, so a retry asks them all |
| 3.5 | How old an id is | In a library's id. A trader's own id cannot say, so that bug stays open |

38.1 does not share the cause.

## Options that lost

| Option | Why not |
|---|---|
| The tape voids any second order under one id | The cut would have to hold every id of the last 150 s, which is three million at the peak |
| A new writer reads the last 300 s of the tape for its caller's ids | It only moves the edge, and a standby must open within a second |
| A publisher with several endpoints is a nameless writer | Its nodes need not be one firm, it would stop reporting refusals, and an idle one would send five orders a second |
| The node marks a writer's repeat | It cannot know what a subscriber that has resumed there saw elsewhere |
| A cursor keeps only each writer's highest turn | Two nodes' orders come in either order, so it would hide confirmed ones |
| A cursor goes by id and checksum, whoever published | A stranger could send other bytes with that checksum, and have the true order taken for the repeat |

A turn that has gone stale is sent again empty, and its first copy may still count. So an empty turn counts as shown only if it has the id that renewals use. Without that id, each pause of a writer would begin a new range, and a cursor keeps 16.

## Why a publisher must wait

A dead node may come back with the order on its disk, and the promise Accepted says that it then publishes it. Only the order's own signed conditions can void it, since the next node may belong to another firm.
So a later order is surely later only once the earlier has expired. A short default expiry would shorten the wait, but would void orders whenever the venue is slow for that long. We left that choice to the trader.
