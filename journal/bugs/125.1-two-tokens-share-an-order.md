# 125.1: Two tokens are told `confirmed` for one order

A model that built an exchange on 475c4788 found it.

**How it showed.** Two programs with different tokens each numbered their orders from 1, and sent the same bytes. Both were told `confirmed`, and the tape had one order. The manual asked for ids that are new to the node, which independent programs cannot know.

**Cause.** A node knew a retry by its id and bytes alone.

| Option | Verdict |
|---|---|
| Mix the token into the id | Traders look for their ids on the tape, and a retry across the upgrade would be published twice |
| Sign the token with the order | It changes the wire between nodes, and shows a member's desks to all |
| A library says "this is a first attempt" | It needs no state, but ends the documented resend under one id, and does nothing for other clients |
| Remember the token's secret | A renewed token would lose its retries |
| Refuse as `id_reused` | That says that no attempt counts, which is false if the second token is the first one's renewal |
| **Remember the token's name by sequence number, and refuse as `old_id`** | Clients of 475c4788 already take that as final for a new order, and as unknown for a retry |

**Fix.** `crates/api/src/senders.rs` keeps runs of sequence numbers with one sender, so a node with one trader keeps one run for each start. It judges the core's answer, and the log's, in one place. Only traders' own ids count, since a library's are random. A thread appends the runs to the file `senders` within about 10 ms, and syncs it within about 0.4 s.

A retry from another token looks the same whether that token is a renewal or a stranger whose own first attempt was lost. So it ends as unknown while the first token is still listed, and is matched once that has been removed.

**What is left.** An order whose sender is not known is matched for any token, since a true retry must never be lost. That covers orders from before the upgrade, from a lost disk, from the last moments before a crash, and from beyond the last 1,048,576 changes of sender.

**Tests.** `crates/api/tests/server/senders.rs`. The finder's script passes on real daemons, as does its control.
