# 1.13 Reading the log stalled a start, and live orders

**Found by** the tester of disks, a model.

**How it showed.** A publisher with 10 GB of log froze for 85 s at a start, while it said that it had caught up. Forty subscribers that resumed at once stalled a trader for 2 s.
Peers' fetches from a slow disk held up live orders too.

| Cause | Fix |
|---|---|
| A start read the id of every order that the log still had, in one step of the core. | It reads those that may be under 160 s old, and 4,096 before them. It reads about a thousand at a turn, and hands over others' orders in between. |
| A subscription looked up its place in every chain before the server's thread did anything else. | It looks up four chains at a turn. |
| The core read the disk for each fetch. | Once a slice has taken 2 ms, another thread reads 256 KiB ahead, and the answer waits for it. What is in memory is still answered at once. After eight quick runs the disk is read directly again. |

**Measured**, on shared cores. A publisher with 4 million orders took 0.4 s and 20 MB to confirm an order again once they were 165 s old, as its peer did.
With 40 subscribers resuming, a trader's longest wait was 59 ms.
With 2 ms added to each read of one node's disk, and a peer fetching 120,000 orders from it alone, that node's trader waited 20 ms at p99, against 309 ms before and 15 ms when calm. That is one run each.

**A slip.** An answer that had filled its window just as a run ended was queued again, with a window below zero. The lab's campaign found that, as a panic in a debug build.

**What is left.** A witness's look at an old batch still reads the disk on the core's thread. It is rare, and finds one batch. Fetches that go backwards did too, and now use the other thread.

**Tests.** `a_start_reads_no_more_old_ids_than_a_running_node_keeps` and `an_answer_waits_for_a_slow_disk_and_tells_of_no_retention` in `crates/proto/tests/venue/disks.rs`.
`a_replay_reads_little_before_it_lets_others_have_a_turn` in `crates/store/src/tests/damage.rs`, and `a_slow_disk_is_read_for_peers_on_another_thread` and
`a_slow_disk_is_read_backwards_on_another_thread_too` in `readers.rs` beside it.

## Ids that are under 160 s old

The tester's script still failed after that: 7.4 s and 346 MB, against its limits of 3 s and 100 MB. It restarts the publisher when its 4 million orders are 95 to 145 s old. That was past the 90 s of release 0.2.0, but since bug 3.5 a retry may
need an id for 160 s. So the start read them all, into the tree and the queue that a running node uses, at about 80 bytes each. A restart straight after heavy trade would have done the same under any limit.

| Option | Verdict |
|---|---|
| Read only 90 s of ids, and search the log for older retries | It would pass the script. But a client of 0.2.0 does not mark its retries, so a late one would be published twice. Young ids would be as slow as before. |
| Keep a short fingerprint of each id, and read the log on a match | It is smaller, but the log may have retired or lost the batch by then. |
| **A table of its own for the ids from before a start** | Kept. It never grows, and is dropped whole, so an id takes one write and 16 bytes. |

The script then passed, with 2.4 s and 84 MB on shared cores. Its peer took 0.5 s and 21 MB in both runs.

**Cost.** For 160 s after a start, and until 4,096 new orders have come, each new order takes one more hash and a look into that table. The table holds 83 bits of an id's hash, and 32 of the order's. So one reuse of an id in four billion gets the first number, and not `id_reused`.
A start still takes longer the more orders were published just before it: a node that took orders before it knew those ids could publish a retry twice.

**Test.** `ids_from_before_a_start_keep_their_numbers_and_ages_and_stay_out_of_the_tree` in `crates/proto/src/publish/order_ids.rs`.

## A new disk

A new disk read the id of every order that it had fetched, however old. The witnesses now say which are old, as [ageing by history](../ageing-by-history.md#the-ids-that-a-start-reads) tells.
What is left is a cost, and docs/log-format.md states it: a start reads 160 s of ids.
