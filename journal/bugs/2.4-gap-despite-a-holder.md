# 2.4 A node was told `gap` for orders that the publisher held

**Found by** the storage tester, a model.

**How it showed.** The publisher kept 1 GiB and its peers 1 MiB. A node that had been away for 95 s got a gap for about 2,700 orders that the publisher could replay.

**Cause.** The poll counted only the votes for "gone". It threw away an answer that said "I hold it", and was decided before repair had come round to that peer.

**Fix.** The vote now only starts a search. The node asks the publisher and all of its witnesses, four times if they are silent, and repair goes to whoever holds part of the hole.
The publisher can hold the gap off for as long as it answers, since it can only stall its own chain. Any other holder is passed over after three tries and 5 s.

Retention moves on while a node waits. If every hole waited for the same dead peer, a node could chase the end of its peers' logs without ever reaching it. So those that were silent or
gave nothing are not waited for again in the same catch-up.

Asking every member was rejected: a new disk in a venue of 4,000 has a hole in every chain, which would make 16 million questions. In a venue of up to 49, the witnesses are every member.

**Cost.** A gap comes a round trip later, 1.6 s later if a witness is down, and 5 s later if one lies.

**Tests.** `crates/proto/tests/venue/gaps.rs`.
