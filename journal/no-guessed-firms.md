# A node knows a firm, waits for it, or names none

A node works out a block's changes, and the firm of a subscriber's order, from other blocks. Where it lacked those, it gave a block without its changes ([174.1](bugs/174.1-a-block-after-a-hole-has-no-firms.md)) or guessed a firm ([190.1](bugs/190.1-a-replay-gives-a-later-firm.md), [190.2](bugs/190.2-a-stalled-tape-makes-a-node-guess-a-firm.md)). Only the chosen options were built, so the others have no figures.

## A block's changes

They need the number of the roster in the block before.

| Option | Outcome |
|---|---|
| Put that number in each block | It changes the block's hash, and so needs a new wire. Old blocks would still lack it |
| Store it beside each entry | A node that fetches old blocks cannot prove what a peer says of the block before, except by fetching that too |
| Always say that the tape begins one block later | It tells a reader `too_old` of a block whose predecessor is a moment away |
| **Know it, wait for it, or else begin one block later** | Chosen. No stored format changes |

A node's own segments begin with a checkpoint, which has the number. So only fetched blocks can lack it, and the cost is at most one block at each hole or at the start of a fetched tape. That block is still served to archives, to writers and as a proof. A hole with one roster on both sides costs none, and nor does a tape that is still under roster 0.

## The firm of an order

| Option | Outcome |
|---|---|
| Put the time of each change in the checkpoint | A joiner would know them all, but it changes the cut's hash and needs a new wire |
| Ask peers for the times | Nothing certifies them once the blocks are retired |
| Wait for the blocks without limit | A replay at a new disk would never end, and a stalled tape would hold up the publisher's other orders |
| Match copies by name, number and mark alone | Any member could then hide a writer's orders by publishing its turns first |
| **Keep the times in a file, and name no firm where they are unknown** | Chosen |

The file has a few samples for each change, and is written off the server's thread at each change and every 30 s. A venue whose firms never changed writes none. Losing it loses only firms of old orders. A restart of the tape drops the samples from the restart before it on, since one restart can take back another.

I first meant to leave the firm out of the binary frame, but the libraries of 0.5.0 fail on a writer's order without one. So the frame keeps the likeliest firm, and a byte after its known fields says that it is in doubt. New libraries move it to the front of `other_firms`, and file the writer under it as before. Cursors and bookmarks therefore keep their form.

I also expected that naming no firm would settle a stalled tape. It does not if the node lacks a roster, since it cannot then name the firms of the order's other copies. So that wait has no limit, and one narrow case is [still open](bugs/190.3-a-live-order-just-after-a-partition.md).

**The cost.** A node with a new disk names no firm for a writer's order from before its tape, if that publisher has ever changed firms up to then. The old guess was usually right there. The same holds at a node that has just been upgraded, for the orders from before its tape.
