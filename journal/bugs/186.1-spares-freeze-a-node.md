# 186.1: One member's spares freeze a node for seconds, and so stop the tape (open, no test in CI)

A model found it by reading, and showed it on unchanged daemons with [one false member](../checking-the-cores-guards.md). It breaks "Colluders cannot make an honest peer late, or stop it".

**How it showed.** A member that is no clerk sent a node 5,000 shards of a body whose key never came, and then 2,000 spares of that body with no bytes. That is 6 MB, and each such volley held the node's core thread for about 4 s. With a volley every 5 s at two clerks of four, 118 to 183 of 200 orders at another member were not confirmed within 3 s, in five runs of five, and often a third or more were refused or never confirmed. In two controls the spares named another body, and the longest confirmation took 0.12 s. One target alone lost 15 s of 20, and the tape went on.

**Cause.** For each reserve that falls due, `judge_relays` (crates/proto/src/engine/relayed.rs) calls `is_short` (relay/watch.rs), which hashes every shard that waits under the body's name. `Assembly::add_shard` keeps any number of shards of one index, up to the shelf's 32 MiB. A spare costs 4 us, which is within a datagram's free work, and an empty group needs no allowance. `take_reserve` drops reserves that are 15 ms late, but `now` stands still in that loop. A steady 2,000 spares a second did no harm, for that reason: the first spare must fall due alone, and the rest together.

**Elsewhere, by reading.** `feed` sorts, copies and tries every waiting shard when a key comes, and nobody is charged unless the body decodes. `take_back` does that again. Any member can add such shards under an honest publisher's body once it has seen the name.

**Proposed fix.** Keep at most a few shards of one body from each sender, and at most one of each index from each. Hash a shard once, when it comes. Keep few reserves for each publisher, refuse a spare whose shard was refused, and charge the publisher for judging it.

**Test.** `tests/open_bugs/member_finds/spares_freeze_a_node.py`.
