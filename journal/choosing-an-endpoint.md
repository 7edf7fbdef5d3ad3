# Choosing an endpoint

Eight bugs had one cause: **a client kept no state for an endpoint.** It kept a rotated list, gave each endpoint 0.4 s, and took the first that answered. Each kind of client then added its own exceptions, in two languages. The bugs are 79.2, 79.3, 81.2, 81.3, 81.4, 81.6, 81.10 and the writer that never ends in 79.1.

## The rule

`endpoints.rs` and `_endpoints.py` now serve every kind of client.

- **Attempts overlap.** One endpoint has a head start of 0.4 s, and no attempt is cut short for another's sake.
- **A greeting has a rank.** An endpoint that was left as useless comes after every other, and the last to be left comes last. Among the rest, fit comes before not confirming, and that comes before cut off or catching up.
- **A greeting is taken only if no other endpoint is better, or may yet be.** One that has been silent for 1.5 s no longer counts. TLS at 300 ms needs 0.9 s.
- **A publisher, writer or subscriber keeps its connection while it looks for a better one.** A publisher that has met one stops sending, since each new order would bind it for another timeout.
- **A final answer belongs to its endpoint**, which is asked again each second. It is forgotten once any endpoint serves. The client fails only when every endpoint has one.

A greeting that is not taken is closed, and the endpoint is dialled again later. To keep it open would save a handshake, but its health and its heartbeats would have to be followed meanwhile.

## Options that lost

These were rejected by reasoning, and none was built.

| Option | Why not |
|---|---|
| Give each endpoint 1.5 s in place of 0.4 s | Each hung endpoint would cost that in turn, and a node that is cut off would still be taken |
| Count a node that is not confirming as unfit, and leave it | When the whole tape stops, every subscriber would change nodes each second, though it is still getting orders |
| Never return to the endpoint that was left | It may be the only one that runs |
| Rank by health first, and by experience second | A healthy node that lacks a block would beat an archive that has the block and has lost its source |

## What went wrong

The first version moved a busy publisher to the far node, which then confirmed nothing for 60 s. That was an older bug, [79.8](bugs/79.8-a-backlog-never-gets-through.md), which any long wait brings out.

## What it costs

- Beside an endpoint that hangs, a writer opens after 1.5 s where it took 0.4 s, since it asks every node for its firm. A client whose only answering node is unfit waits as long.
- While its node is unfit or not confirming, a client dials each endpoint once a second.
- A publisher that is about to move holds its new orders, so they may end as not sent where they were refused at once.
- A client does not move back to its first endpoint when that recovers. It did not before, either.

`clients/python/tests/test_endpoints.py` runs each case through every library and the commands.

## In JavaScript

That library began with a rotated list in each of its three classes, and so brought the same bugs back (184.9, 187.4). `nodes.js` now has the rule for all three. There a link follows its node's health and clock by itself, so a greeting can be kept open, and a writer keeps one as [its spare](bugs/210.5-a-browser-delays-the-failover.md). It leaves its node only once it has a spare that takes orders. It also asks every node for its firm as it opens, where it used to learn of a stranger at the failover.
