# Charging for spares, receipts and history

[186.1](bugs/186.1-spares-freeze-a-node.md), [186.4](bugs/186.4-receipts-make-the-core-wait-for-the-disk.md) and [186.5](bugs/186.5-history-passes-the-limit-on-batches.md) had one cause: a frame had a fixed price, and its work depended on what had come before it. The figures for the options that lost are arithmetic, since none was built.

## Spares

| Option | Why not |
|---|---|
| Hash each shard when it comes | About 1 us more for each relayed shard at every receiver, though few hold a spare of that body |
| A few shards for each sender | A relay in a small group honestly sends dozens. The limit is what gives the largest batch |
| Those limits, and no charge | One publisher still fills the shelf with 680 bodies of true shards, and has 28 ms of hashing fall due at once |
| Refuse a spare that its publisher cannot pay for | Colluders could spend an honest publisher's account with junk under its bodies, and then withhold |

So a shard is hashed when a spare first needs it, the publisher pays, and an unpaid spare is passed on. That costs an honest publisher at worst what a peer's `Need` could already cost it. The account is apart from `Relaying`, which also pays for asking after a missing body.

## Receipts

`read_promptly` alone is not enough, because it reads directly until one read has taken 2 ms. At 30 us each, a member of a small venue could buy hundreds of searches a second just under that. The core has no clock, so it cannot charge the time that a read took. Answering only from memory would find no fork in an old place on any disk. So a search of the disk costs what a proof does. Fetches are still priced at 30 us, and nobody has tried them on a disk that is just under that limit.

## History

The first proposal was to charge the `history` pace the greater of the orders' cost and the signature's. But an honest publisher may spend its rate on a few full batches, and send a small one in each other millisecond. The sum of the greater costs is then up to twice the time, and its timed copies would be refused after a few minutes. So signatures have a bucket of their own, and an empty bucket only slows history down.

"Only for a batch that is older than this node's presence" fails too, since the publisher chooses the date.
