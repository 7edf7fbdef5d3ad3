# The archive

## The problem

A node keeps a quarter of its log's size for the tape, which is under an hour at the peak, and nothing kept more. An engine that had been away for longer needed another firm's snapshot, and had to trust it.
An auditor could not read the tape at all without becoming a member.

## What it copies

| Option | Verdict |
|---|---|
| The blocks that clients get | They have no certificates, so the archive would have to trust its source, and could give no proofs. |
| One proof for each block, over HTTP | It needs no new frames. But it is a request every 50 ms, and a proof is checked alone, without asking whether its clerks were in office. |
| The notes between replicas, over UDP | Those need a session, and so a member's key. |
| **The node's stored entries, on the client's binary stream** | Chosen. Tokens, TLS and push come with it, and an archive can be another's source. |

So the archive has the node's block files, its `Ledger::append` and its API server. The writers' marks were built at the same time, and needed no line in the archive, since the server works them out from the stored entry.

The server expects a log. Making that optional would have touched every path of subscriptions and retries, so an archive gives it an empty one, and turns subscribers away at the door.

## Rosters

Certificates are checked against the roster, and an archive hears no gossip. When a block names a roster that it lacks, it asks its source for the venue file, and takes from that only what its own last roster's signers have signed.
A node also polls the members before it believes a roster, which guards against signers' old keys. An archive cannot, and the manual says so.

## When no source has the next block

Waiting looks safest, but the sources go on dropping blocks meanwhile, so it loses more. The archive goes on from the earliest checkpoint that it can believe, and lists the blocks between as missing. A second task fetches them
from any source that comes to have them, and mends damaged files the same way.

A new archive is the exception. It will never ask for what came before its first block, so it hears every source before it chooses one.

A node's tape gives way to a full disk by dropping its oldest file. Reusing the files as they were would have made an archive do that too, so it opens them in a mode that never deletes.

## The speed of a replay

The goal was a million orders a second through each client. `bench/archive.py` archived 500,000 orders from four uneven publishers at 20,000 a second. These are the ranges of nine replays at each commit, taken in turn on a quiet machine.

| Client | ff3bc6e8, millions a second | 59cf40ad | What changed | CPU for an order after it: client, archive |
|---|---|---|---|---|
| Rust | 1.15 to 2.64 | 1.27 to 2.48 | Nothing | 0.2 us, 0.5 us |
| The command | 0.61 to 0.72 | 1.23 to 1.57 | Plain text skips `escape_ascii`, which was 67% of its profile | 0.8 us, 0.5 us |
| Python | 0.60 to 0.72 | 0.76 to 0.92 | No call of `__init__` | 1.3 us, 0.5 us |
| WebSocket, from Python | 0.36 to 0.50 | 0.42 to 0.48 | Nothing | 2.4 us, 1.2 us |

Python misses the goal. We had guessed 1.5 million from the best time of its inner loop alone, which was 0.3 us. One object for each order is the limit, so the next step is a frame that gives a block by columns.
The WebSocket misses it at both ends, for its JSON.

A tape that was written at 2,000 orders a second has smaller batches, and the archive then spends 1 to 1.5 us on each order, so no client reaches the goal. Those replays were only 30,000 orders long, so their start counts too.
The reader hashes every batch again after its checksum has passed, which is the first thing to try removing.

A new archive copied and checked the first tape at 1.4 million orders a second.

## By columns

A block's frame now has a column for each field. Python's `Tape.columns()` gives those as they are, and a WebSocket client can ask for the same in JSON. These are four replays each of 300,000 orders, from the page cache, by an optimised debug build. The first two rows are from a busy machine.

| Client | An object for each order | By columns |
|---|---|---|
| Python | 0.69 to 0.86 million a second | 0.94 to 1.19 |
| WebSocket, from Python | 0.34 to 0.44 | 0.83 to 0.93 |
| Python, at 332b5ce8 with cores to spare | 0.99 to 1.16 | 2.3 to 2.4 |
| WebSocket, likewise | Not run | 1.06 to 1.20 |

Orders that unpack their fields only when asked halved the decoding in a trial, from 0.47 to 0.23 us. We dropped that, since an engine that reads the fields would pay it back.

## Limits

- Damage is found only when a reader meets it. Reading the tape from its first block checks every file.
- It keeps a block's bytes as the node does, with no compression.
- One thread serves all readers, and reads the disk for them.
