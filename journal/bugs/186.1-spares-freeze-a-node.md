# 186.1: One member's spares freeze a node for seconds, and so stop the tape

A model found it by reading, and showed it on unchanged daemons with [one false member](../checking-the-cores-guards.md). It breaks "Colluders cannot make an honest peer late, or stop it".

**How it showed.** A member that is no clerk sent a node 5,000 shards of a body whose key never came, and then 2,000 spares of that body with no bytes. That is 6 MB, and each such volley held the node's core thread for about 4 s. With a volley every 5 s at two clerks of four, 118 to 183 of 200 orders at another member were not confirmed within 3 s, in five runs of five, and often a third or more were refused or never confirmed. In two controls the spares named another body, and the longest confirmation took 0.12 s. One target alone lost 15 s of 20, and the tape went on.

**Cause.** For each reserve that falls due, `judge_relays` (crates/proto/src/engine/relayed.rs) calls `is_short` (relay/watch.rs), which hashes every shard that waits under the body's name. `Assembly::add_shard` keeps any number of shards of one index, up to the shelf's 32 MiB. A spare costs 4 us, which is within a datagram's free work, and an empty group needs no allowance. `take_reserve` drops reserves that are 15 ms late, but `now` stands still in that loop. A steady 2,000 spares a second did no harm, for that reason: the first spare must fall due alone, and the rest together.

**Elsewhere, by reading.** `feed` sorts, copies and tries every waiting shard when a key comes, and nobody is charged unless the body decodes. `take_back` does that again. Any member can add such shards under an honest publisher's body once it has seen the name.

**Fix.** A body keeps one shard of each index from each sender, and no more of a sender's than give any batch (stream/shards.rs). Once one of a sender's shards has proved false, neither a key nor a spare tries its others. A shard is hashed at most once. The publisher pays for each judging from a new account, which its signed batches refill, and a spare that it cannot pay for is passed on unjudged, within its allowance. A publisher has at most 512 reserves at a node. [The options](../charging-for-spares-receipts-and-history.md) has what was turned down.

**Test.** Three tests in crates/proto/tests/venue/charges.rs count the bytes that are hashed and the seals that are tried. With the skipping, the remembered hashes and the charge switched off, they counted 24 MB where there are now 1,180 bytes, 14 MB where there are under 4, and 366 seals where there are 36.
