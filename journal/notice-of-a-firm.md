# A change of firm takes three seconds' notice

A subscriber is shown a writer's order before the tape has it, together with its publisher's firm. The tape judges the order by the firm of its block. While a change of firm took effect in the first block of its roster, no node could know the firm of the present: the next block might bring a roster that the node had not heard of. That was [130.3](bugs/130.3-a-live-order-has-the-former-firm.md). [121.3](bugs/121.3-a-stale-tape-names-the-wrong-firm.md) and [130.1](bugs/130.1-an-older-writers-order-is-doubled-after-an-absence.md) had each added a reason for doubt, and neither could cover a node that saw nothing to doubt.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Every writer's order waits while the tape names a roster that the node lacks | The order comes before that block, so the spell would only be shorter |
| Each order names its publisher's roster | The publisher can lag as well, so the tape would have to void an order whose roster gives another firm. A former member could still name an old roster to subscribers. It also changes the batch, the tape's labels and each client's codec |
| An order has the firm under which its writer opened | A node that has been put out of a firm could write for it until the writer ended |
| Clerks hold a roster back for some seconds before they report it | It changes no rule, but nothing on the tape shows that a change is coming, so it rests on gossip alone. An urgent roster would queue behind it, and the changing nodes' orders would wait for their blocks meanwhile |
| **The change takes effect 3 s after the end of the first block that has its roster** | |

## The rule

The firms at an instant follow from the blocks that ended 3 s before it. In ordinary running a node has those, so it knows the firm exactly, and no live order waits, even while its firm changes. Before, those orders waited for their blocks.

A node lacks those blocks in two cases. If it has been started, paused, cut off or out of touch with the clerks within the last 3 s, a writer's order waits for them. Otherwise the tape itself has stalled, and the order is shown at once, unless the node's roster changes its publisher's firm. That rests on gossip, which has then had 3 s, or three rounds, to bring the roster. The alternative was to hold every writer's order for 10 s at each outage of the clerks.

A node tells a writer of its new firm only once that has taken effect, since the tape would fence what the writer sent sooner. A writer that asks during the notice waits for the answer. Its later requests wait too, because the released Python library takes an answer that overtakes that one for a sign of an older node. The firms of the tape's first block need no notice.

## When the tape is out of sight

A node that hears a third of the members is not cut off, yet the tape may be going on beyond a partition ([190.3](bugs/190.3-a-live-order-just-after-a-partition.md)). Only the last option was built.

| Option | Why not |
|---|---|
| Every writer's order waits 3 s while the tape is stalled | One slow leader would make them all late, and a longer partition would still give the former firm |
| An order waits only if its publisher has just come into reach | A publisher on this side can have changed its firm too |
| A batch names its publisher's roster | The same, and it takes a new wire |
| Use the list of clerks that are down | A clerk joins it after up to 13 s, and a notice takes 3 s |
| **A block, or answers from a third of the clerks, within the last 2.5 s** | |

Once its last block is a second old, a node asks the clerks for the time, one after another, until a third have answered. We first asked each at most once a second, and the test then showed over 2 s of silence on a lossy network. So it asks again after 0.4 s, until the contact has ended. By arithmetic, that gives each of 31 clerks about 1,400 more questions a second among 4,000 members, while the tape is stalled.

While a lone clerk is down, or over two thirds of the clerks, subscribers now get no writer's orders, nor that publisher's later ones. No order can be confirmed then either.

## No format changes

The clerks must remember a running notice, and a checkpoint must carry it. A new field in the cut and the block would have changed both hashes, and each stored ledger. But the cut already keeps things that end by time, which are the writers' leases. So a notice is a lease that the former firms hold, in a state that no order can produce. Stored tapes replay as they are, since a block states its own firms.

A roster gives notice if it names wire 5 or later, so every clerk decides alike from the signed chain. Under wire 4 the clerks of both releases make the same blocks, and the bug remains until the signers switch.

## What it costs

- A node that is put out of a firm can write for it 3 s longer. Removing or revoking the node is not delayed.
- A clerk needs each new roster before it votes for the first block that has it. It used to need one only if a writer was open.

## A rolling upgrade

We rolled four real nodes from 475c4788, with a writer at each. The firms changed three times while two nodes ran each release, once between the roster that names wire 5 and its block, and once after. All four nodes had the same 855 blocks. That was one run, by hand.
