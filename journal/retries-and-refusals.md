# What a refusal means for a retry

## The problem
A client that loses its connection sends its open orders again under the same ids. The obvious library passes each
answer on, so a refused retry becomes `Refused`, and the trader believes that the order is not in the market.

That is wrong in the commonest failure. A node is killed after an order's copies have left. It restarts, the client
reconnects within milliseconds, and the node says `catching_up`. Every peer has the order. A trader who believes the
refusal sends a new one, and holds twice the position. This was found by reasoning, before any code.

## Options
1. **Let the node decide**: look the id up before any refusal. The core does this, and it settles a restart with an
   intact disk. It cannot settle a lost disk, where the node learns its own orders from its peers only later. Nor can it
   settle a first attempt that is still queued on the old connection.
2. **A fourth answer on the wire**, "unknown". The node cannot tell a retry from a first attempt once it has lost its
   disk, so it would have to say "unknown" to fresh orders too, whose clients know better.
3. **Let the client decide**, since only it knows that there was an earlier attempt. Chosen.

A refusal on the wire speaks for one attempt. The libraries keep one bit for each order: whether any attempt but the one
in flight may have published it. With that bit set, only `too_large` and `id_reused` are final, because they are about
the order and not about the node. Anything else is retried until the timeout and then reported as unknown. An order
that never reached a socket is "not sent", which is as certain as a refusal.

## What came out of it
- The bit must survive the trader's own crash, so the API has `retry_of` beside `with_id`.
- A retry is safe only at the node that took the first attempt. A publisher that finds another node id at its address
  sends nothing. For the same reason a publisher has no fail-over list, while a cursor works on any node.
- The first version took any timeout. The core forgets ids after 90 s, so a long timeout would have published twice.
  Timeouts are now capped at 60 s.
- Ctrl-C in `evencast publish` first just ended the process, leaving orders in flight under random ids that nobody had
  seen. It now prints each as unknown.

## Repeats after a lost disk
A publisher that loses its disk may abandon orders that some subscribers saw, and the retry then brings them again under
new numbers. The node cannot drop such repeats, since a subscriber may have seen the originals on another node. So the
client's cursor remembers recent ids. One ring for all publishers was rejected: at 20,000 orders/s, 262,144 entries last
13 s, less than a reinstall takes. Each publisher has its own, measured back from its own last order, so it stands still
while that publisher is down.

Reading the core's fork handling showed one more hole. After two lost disks in a row, the second restart can build on
orders that the first passed over. A subscriber that followed the first restart and was away for the second has a cursor
beyond those orders, and would never see them. No node can know that. The cursor now remembers the numbers that it
jumped over, steps back when the surviving chain ends among them, and subscribes again. [Saved cursors](saved-cursors.md) carries
that memory across a restart.
