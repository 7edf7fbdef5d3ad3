# 83.14: Junk and replays are charged wrongly (open, no test in CI)

A model that read [an earlier account](../shares-of-a-backlog.md) found that it had no number. It was not run again.

**How it shows.** Colluders can put a node 100 ms behind with junk, and whoever captures a member's datagrams can replay them to use up that member's share of a node's time.

**Cause.** Junk in the lanes of batches is not charged, and a datagram is charged before the check for replays. The second was never reproduced.

No fix has been tried since, and no test is expected to fail for it.
