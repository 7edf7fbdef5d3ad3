# 100: What held in the tape, the clerks and the log, and the leads

A tester, a model, ran real daemons on three shared cores, and read the code at 311b138f. It found 100.1 and 100.2.

## Random series

Twelve runs of `tests/cases/series.py` had 1,558 steps among 4 to 12 nodes. Every node but one had a log of 1 or 2 MiB. No promise broke in them, and the checker named all 21 breaches that were planted in a record.

| Promise | Checks |
|---|---|
| Confirmed; Accepted; Refused | 267,666; 244,118; 55,123 |
| Retry, up to 170 s later | 26,643 |
| Expiry; an expired or fenced order never counts | 306,359; 26,855 |
| The order of calls; Fence | 266,790; 29,080 |
| Once, Unaltered and Numbers; Agreement | 3,110,633; 4,056,427 |
| No gap is under 89 s old; NewHolder | 851; 2,328 |
| No order on the tape is withdrawn | 12 |
| OneTape; TapeOrder | 277,635; 635,728 |

In the first three, a fault of the rig ended the traders of nodes that had just joined. A thirteenth series was not judged, because `venue rekey --finish` failed at a node that had been cut off. The rig now stops the node first.

Four times the tape stopped until an absent clerk was started. Each followed another clerk's lost disk or revoked key, as 7.2 and 68.1 describe. One was among six clerks, which can usually spare a seat. A seventh had been removed two seconds before, and had probably not been handed over yet.

## Other runs

- One run of `tests/record/load.py`, with 86 faults and 43,512 confirmed orders, broke no promise. Two with writers and auctions hung, and were not judged. One of those was 100.2. In the other, the only clerk had been removed before its handover, and `status` rightly asked for a restart of the tape.
- A node went back to an old disk that held an abandoned order before a gap. A retry of that order ended as unknown, and not as confirmed.
- A writer's opening that a paused node had held back came on the tape as expired.

## Leads

- `tip` in tests/record/tape_readers.py waits without limit at a node that has never caught up, so such a stall hangs the run instead of failing it.
- `/v1/batch` gave the batch of that abandoned order, though its 404 says that it may not hold abandoned ones. That is [124.4](124.4-batch-of-an-abandoned-order.md).
- No series met 100.2. Its first node keeps every batch, and so probably hides any bug that needs all the logs to wrap.
- The series have few abandonments, no delays, no power cuts and no restart of the tape. They overload a node only by starving it.
- By reading, a subscriber's backfill may also give up if its own node is paused for over 3 s. One try did not show that.
- By reading, two firms that open one writer's name in the same block, and are then merged, share that writer's number.
