# 93: What a tester of the tape and the clients ran, and its leads

A model tested the release build of b88321ad as separate daemons on three shared cores. It found 93.1 to 93.5, all by reading the code and then trying one case. The random series showed no new bug.

## Random series

There were 19 series with 1,136 steps, among 4 to 12 nodes whose tapes had wrapped. The steps were admissions, removals, moves, revocations, changes of keys, clerks and firms, restarts, kills, power cuts, pauses and partitions. Disks were emptied, rolled back, damaged and made to fail. Two series had delays of up to 100 ms. The signers restarted the tape eight times, when `status` asked for it.

After half or more of the steps, every node within reach had to confirm an order in 30 s, if a quorum of the clerks ran. Meanwhile four publishers, two rival writers, three subscribers and three readers of the tape were recorded, all in Python. Two archives followed the nodes. These counts are of the first 18 series, and nothing broke in the last.

| Promise | Checks | Broken |
|---|---|---|
| Confirmed; it reaches each subscriber, or a `gap` covers it | 94,107; 304,305 | 0 |
| Accepted, for orders that ended as unknown | 17,164 | 0 |
| Refused; Retry | 37,724; 5,198 | 0 |
| Expiry; an expired or fenced order never counts | 179,625; 8,102 | 0 |
| Turns and Fence; the order of calls | 21,691; 98,070 | 0 |
| Once; InSequence and Numbers; Agreement | 377,547; 539,028; 345,159 | 0 |
| NewHolder; no confirmed order is withdrawn | 90; 21 | 0 |
| OneTape; TapeOrder; on the tape once | 159,933; 179,625; 120,738 | 0 |

Of those retries, 570 ended as unknown, which the checker allows. No subscriber got a `gap`, so the series did not test Retention. No breach was planted to prove this checker.

Four series missed the limit for trading, seven times in all. Five series were then running at once, and the cores had no idle time. In three, the tape grew and the venue traded soon after. Their probe gave each order only 2 s, which was a fault of the rig. In the fourth, with 11 clerks, the tape was up to 27 s behind, and the series gave up. Five later series of 4 to 12 nodes ran with less load and a probe that waits, and missed none.

## Other runs

- `tests/record/load.py` ran three times, with 186 faults and 90,492 confirmed orders. One run had auctions and writers. The only report was of a `gap` over 96 orders, which the checker calls young. The one that was looked at had been sent 89.9 s before.
- About 220 confirmed orders of up to 148 s were retried after each of five faults: an empty disk, an old one, a damaged log, a revocation with an empty disk, and repeated crashes. None was published twice.
- A clerk was away for 125 s, and returned once another had been stopped, removed or revoked. In all four runs the venue traded within 6 s.
- The scripts of 93.1 to 93.3 and their controls each held in 20 runs. That of 93.5 held in 19 of 20, and its control in 20. None was run on a debug build.

## Leads

- In the twentieth run of 93.5, node 4 did not confirm a new client's order in time after its return. That was not traced, and did not come again in 20 runs after the fix.
- Two archives both missed 25 blocks when their source was paused and the tapes wrapped within 2 s. An archive tries its sources one at a time, and waits for each silent one.
- A member's key was revoked twice while the tape was stopped, and subscribers got one `key_replaced`. The holder in between had confirmed nothing, so one event lay between the old orders and the new, as NewHolder asks.
- A node that has leapt lists blocks as missing that are only past every peer's retention.
- By reading, an archive gets no answer from a source that awaits its block, as in 93.3.
- TLS, tokens, false members and upgrades were not tried.

## What became of the leads

- The silent source is [105.1](105.1-archive-waits-for-each-silent-source.md).
- A node that has leapt rightly lists those blocks. It lacks them and still asks for them, and its readers are told `too_old` there.
