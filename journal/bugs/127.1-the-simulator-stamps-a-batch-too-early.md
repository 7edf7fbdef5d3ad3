# 127.1: the simulator stamps a batch too early in a backlog

**Found by** a study of bursts, a model's, at 475c4788. It is a wrong answer of the measure, and not of a node.

**How it shows.** A node that is behind reads its datagrams out of order. If the repair of a hole is read before the batches behind that hole, the core never holds those batches, and each was stamped with its own arrival. But nobody could have handed it over before the repair came. So a blocked chain counted as on time, for as long as the node was behind. In the study, a design that let repairs pass the backlog showed a head start of 0.19 ms at p99, where the truth was 58 ms.

**The fix.** During a backlog, `stamps.rs` remembers when each publisher's last batch was readable, and stamps no later batch before that. The study's trial also dropped the older rule, by which a batch that the core had held is stamped with the latest arrival that the node has read. Both rules now apply, so no stamp is earlier than by either. Only the lower bound is carried on to the next batch, since the older rule can overstate.

**Measured**, simulated: `burst-upon-burst-with-loss.toml` among 60 nodes with `--rate 1000 --slow-nodes 100 --slowdown 20 --seed 11`.

| Head start | Before | After |
|---|---|---|
| p50 | 179 us | 140.5 ms |
| p90 | 400 ms | 407 ms |
| p99 | 522 ms | 522 ms |
| p50 while all burst | 126 ms | 207 ms |

**The second flattery** is by definition. A backlog moves no read time, though a colluder reads off the wire while traders wait. The head start stays a measure of the wire, and the summary, the page's first tile, its table of phases, the demo and attacks.json now give the hand-over beside it.

**Test.** `a_batch_that_waited_in_a_backlog_is_not_read_before_the_repair_that_overtook_it`.
