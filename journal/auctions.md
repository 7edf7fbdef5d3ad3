# Auctions

Every stock node holds an order for about 160 ms. A cheat that sits beside the clerks needs only the notice's lead of 10, so it wins every race on the tape.
An earlier trial showed that spreading the clerks, a larger quorum and a longer lead each leave over 100 ms. Only a grid of instants ended it.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| What a clerk does with an instant off the grid | Round it up in the ledger, or call the batch late at the desk | Late. The ledger then needs no rule, and no block must know which roster's grid applied. For a moment after the rule changes, some orders are late |
| Where a late batch goes | At the end of its 50 ms slot, as before, or after the next auction | After the next auction. With the old rule a cheat would send no notice, and be 250 ms ahead of every honest answer. One function now gives the earliest time for both kinds |
| When a publisher closes its batch | Every 3 ms, as before, or once for each auction | Once, or when it is full. A hundred batches for one instant would need a hundred copies to each peer at once. The cost is that `accepted` comes up to a step later |
| Whether orders land on the grid too | They could land evenly, and only their times be rounded | On the grid. Otherwise a cheat reads an auction's last 150 ms of orders, and answers within it |

Only the chosen options were built.

## What a skipped hold gains

Simulated, with 13 real clerks among 4,000 members at 1,000 orders/s, and 60 races of each kind:
`evencast sim tape --scenario skip-hold --auction-ms 300 --clerks 13 --rate 1000 --seconds 60 --seed 7301`.
The cheat sits beside every clerk, reads 3 ms early, and tries an instant on the grid, one off it and no notice. Its best place counts. The honest member answers at once.

| Mean gain, and races won | `clean`, 7301 | `clean`, 7302 | `routed`, 7303 |
|---|---|---|---|
| No auctions, answering an order | 152 ms, 60 | 152 ms, 60 | 244 ms, 60 |
| Auctions of 300 ms, answering an order | **0, none** | **0, none** | **0, none** |
| No auctions, outside news | 150 ms, 60 | 150 ms, 60 | 242 ms, 60 |
| Auctions of 300 ms, outside news | 140 ms, 28 | 195 ms, 39 | 240 ms, 48 |

**Auctions do nothing for the mean gain on outside news.** The cheat wins less often, and by a whole step. No grid can mend that, since its deadline is later than an honest node's by the hold.

## What they cost

Simulated, with 200 listed nodes and nobody lying, on seed 7304, in one run each of `evencast sim run --auction-ms`. Each figure is p50 / p99.

| Orders/s | Auctions | Head start | Hand-over | Added delay, with the wait | Refused |
|---|---|---|---|---|---|
| 2,000 | None | 0.21 / 0.69 ms | 0.05 / 0.08 ms | 11 / 14 ms | None |
| 2,000 | 300 ms | 0.20 / 0.75 ms | 1.0 / 3.1 ms | 171 / 309 ms | None |
| 20,000 | None | 0.22 / 1.3 ms | 0.05 / 0.39 ms | 12 / 15 ms | None |
| 20,000 | 300 ms | 2.0 / 39 ms | 16 / 34 ms | 171 / 310 ms | 0.4% |

So the wait is 160 ms at p50 and 295 at p99. I had expected no other cost. But 6,000 orders, or over a megabyte, then land on each node at one instant, and the stream is no longer fair to a millisecond.
An answer makes the next auction only if the head start, the hand-over and the thinking fit into the 140 ms that the hold leaves. Sending bodies and checking them ahead would help, and was not tried.
