# 2.19 Subscribers did not follow a chain that went back

**Found by** the simulated campaign of revivals, at seed 701, and by reading the code that it led to.

| How it showed | Cause | Fix |
|---|---|---|
| A subscriber was told `abandoned` of confirmed orders again and again for 90 ms, after their publisher had lost two disks. | Its node had gone back, but had yet to fetch the next batch. Until then the log's reader still gave the withdrawn epoch, so each replay showed that epoch and its opening once more. | The reader finds nothing past the point that a chain has gone back to. |
| After an [appeal](../reviews-and-appeals.md), a connected subscriber would get `fork` but no `abandoned`, and then none of the true orders. | The feed took the later batch of a fork for the survivor. In an appeal it is the one that goes. | A rewind to what the later batch builds on withdraws that batch and all after it. |

The second came in with the fix for bug 2.9, whose tests looked at the nodes' logs and at replays, and not at a connected subscriber.

At first every connected subscriber past the refused opening was taken back. One seed in 100 then withdrew confirmed orders from a subscriber that had come from a later epoch at another node. So a position
far past the opening goes back only if this feed led it there.

**Cost.** None on the path of an order.

**Tests.** `a_replay_between_a_rewind_and_the_next_batch_withdraws_no_confirmed_order` in the checker's seeds, `a_reader_finds_nothing_past_a_rewind_before_the_next_batch_comes` in the store, and `crates/api/tests/rewinds.rs`.
