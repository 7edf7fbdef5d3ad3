# 81: What else the test of the clients ran, and its leads

A tester, a model, ran the Python library, the commands, the WebSocket, HTTP and TLS against real daemons of 971e8a31, on a busy machine. It found bugs 81.1 to 81.16. The Rust library ran only through the commands.

In its last form, each script showed its bug in 20 runs of 20, and passed its control in 20 of 20. Two scripts were changed first. That of 81.2 missed its bug in 7 of 20 runs, during which its round trip was raised from 20 to 100 ms. That of 81.5 twice cut the link before the command had connected, and now waits for the first line.

## What held

- **Two runs of 150 s on five nodes had 89 faults and 45,582 orders, of which 36,406 were confirmed.** One run had auctions every 300 ms. The faults were kills, stops, pauses, partitions in one or both directions, and links that were held up or cut. No disk was lost.
  - Twelve publishers and writers ran, in Python and by the command, with one endpoint or three. Every confirmed order counted once and in turn. No order that ended as refused, not sent or expired counted.
  - A resuming Python subscriber got every order of the tape once, apart from marked repeats. So did `subscribe --output` and `subscribe --after --json`, which were often killed. A reader of the tape with three endpoints agreed with the fifth node.
- A node survived 1,500 WebSocket sessions with extreme deadlines, expiries, cursors and block numbers, and went on confirming.
- A reload withdrew a token although the new certificate did not match its key, the venue file was junk, or a listener had changed. Python and the command both took a renewed certificate. Each case ran once.
- A writer with the default lease outlived eight kills or pauses of one clerk, and four pauses of two clerks for up to 2 s. Leases of 0.1 and 0.2 s held for 4 s.
- `subscribe --cursor` lost none of 20 lines when the reader of its Unix socket left them unread, in two runs.
- Two copies of `examples/book/maker.py` survived a lost disk and a stop of both their nodes, and one of them quoted again.
- Python read venue files whose founding or later roster named firms or clerks, reseeded, removed, moved or vouched.

## Leads

Each of the first four was seen once or twice, and has no script.

- A `Writer` that had raised `TimeoutError` fenced the running writer of its name over 2 s later, when its node was reachable again. An opening expires after 10 s, whatever `timeout_s` is.
- At a limit of 100 orders a second, a writer's `cancel all` waited 11 s behind a burst of quotes that had expired after 0.3 s. Each stale turn is still sent, empty, and uses up the rate.
- A node on the small side of a partition still said `caught_up` after 70 s, while the large side confirmed orders that it lacked. See [81.4](81.4-clients-stay-on-the-small-side-of-a-partition.md).
- After a lost connection, an order with an expiry that was in flight is sent as a retry. By reading, later orders then wait until the node has searched its own orders. With two million of those, 5 of 200 later quotes went stale. A full log was not tried.
- By reading, a forward step of a client's wall clock makes it think that an order has expired sooner than the signed expiry says. A publisher with several endpoints could then move too soon.
- Python's `verify_batch` was not tried after `restart-tape` or a switch of the wire. See [81.8](81.8-python-cannot-verify-once-lenders-are-named.md).
- These were not tried: `examples/race`, `book.py`, `converge.py`, nginx, HAProxy, a disk that hangs, and delays between nodes, since the kernel had no netem.
