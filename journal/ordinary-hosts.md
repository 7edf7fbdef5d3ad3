# Ordinary hosts

Each fault here let a node look well while it was not. They had three causes: a fact learned once and never again, a wait on something
outside the node, and a success that the kernel had not promised.

## A venue file cut short
Half a roster is a valid roster, and a node that is alone in one confirms its own orders. Waiting for the file to stay the same for half
a second, as we did, only covers a quick writer.

| Option | Why not, or why |
|---|---|
| A count of members at the top | Every edit by hand would have to mend it, and it misses a cut `[[prefix]]`. |
| A checksum or a new last key | The same, and 0.1.0 refuses unknown keys. |
| **A first comment that announces a last one** | Every prefix of the file is refused, and format 1 is unchanged. Tables may still be added below the last line. |
| **A member leaves only through `retired_ids`** | For files without the comments. The node keeps its last ids in `members`, so this holds at a start too. |

A file with no comments, at a node's very first start, still cannot be told from a whole one.

## Who is up
`up` meant "has shaken hands since the start". Hearing from a peer would have been free, but says nothing of the way there, and in a large
venue two peers may not talk for minutes. So the driver asks in turn with an echo that fills its datagram, and after a loss sends a small
one beside it. Small answers without full ones are a narrow path, which names the MTU with no ICMP, and anyone can forge ICMP.

Ten visits a second take 400 s to go round 4,000 peers. A fixed round of a minute would have cost a lab of that size half a million packets
a second. Instead each change earns eight more visits, so a failure of many is swept in under a minute (the unit test), and a lone one is slow to show.
None of this is in the core, so the simulator does not pay for it.

## A sync that failed
After a failed `fdatasync` Linux marks the pages clean, so the next start's sync succeeds without them. Cutting the segment, the obvious mend,
does not know where the bad pages begin, and would throw away acknowledged records. Dropping the page cache is only advice. A process leaves
at most one commit unsynced, so each start writes the last 4 MiB again and syncs that. The test models the cache; no real failing disk was used.

## Copies that did not leave
The kernel binds an AF_XDP socket to a queue that only receives, and then returns success for each call while sending nothing. The ring's
consumer index is the only true account. Frames that it has not passed cannot be taken back, but in copy mode they leave only when asked, so
the socket is retired, its copies go by UDP, and a new one is tried a minute later. A copy that UDP refuses too is in no bucket of the lateness
histogram, and counts against `fair`. A drop in a qdisc under the UDP socket is still unseen: reporting it needs `IP_RECVERR`, which would let
forged ICMP fail our sends.

## Standard error, descriptors
Messages go through a queue of 256 to a thread of their own. The panic hook wrote to standard error too, so a stalled reader would have kept a
broken node alive. To know how many descriptors are left I first thought of holding spares. The kernel gives out the lowest free number,
so a new socket's own number says it.

"Full" is a new frame, not a new reason in `Closed`: released clients skip an unknown frame and try again, but give up on an unknown reason.

## A wrong guess
I expected the benchmark to survive padded pings. Its capture keeps 190 bytes of a packet, so its peers could not open them, and the new
diagnosis was the first to say so: 519 narrow peers.
