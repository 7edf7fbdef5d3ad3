# 190.1: After a restart, a replay gave a writer's order a later firm

A tester, a model, found it at 8faa7a69 on real daemons, in plain use.

**How it showed.** A writer traded through node 2 under firm 1, and node 2 later joined firm 3. The tape, which has a quarter of the log's room, retired those blocks. A node that then restarted replayed the order under firm 3, which never made it.

**Cause.** The times of the changes were only in memory, and a start found them again in the blocks that were left. Before the first of those, the node knew only a range of rosters, and took the last. A joiner and a new disk did the same.

**Fix.** The node keeps those times in the file `firms`. One that never had the blocks shows the order with no firm, and names each that it may be in `other_firms`. [The options](../no-guessed-firms.md) are in their own entry.

**Tests.** The two that name this bug in crates/api/src/writer_facts/tests.rs, and `replay_gives_an_old_order_a_later_firm` in tests/cases/firms.py.
