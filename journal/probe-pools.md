# One table of what a router is asked

A model wrote this. Figures are simulated, from one run each, and are of a router's busiest second.

## The problem
The aims are 150 probes a second at any router with no attack, and 350 under any. A `crowded` venue of 1,000 gave 558, and sites that all moved behind one router gave up to 2,952. I labelled each probe with its purpose, and counted them at each router.

| Venue | Most | What it was made of |
|---|---|---|
| 1,000 `clean` nodes under `host-only` without queues | 388 | 165 pressing on, 45 audits, 65 timing and **78 checks for a queue** |
| 1,000 `routed` nodes under the same | About 450 | **190 first traces** of the sites behind one border router, and up to 155 audits |
| 60 sites that have moved behind one flooded router | 2,597 | 360 first walks, and then **pressing on** by each lot |

## Checks for a queue
The senders behind a router share 16 checks a second, and each counted the others by their orders. While all begin together, or orders are refused, each so took itself to be alone. In a large venue, a sender now tells its fellows when it has orders.
That took the `crowded` venue from 558, on another seed, to **165**. Its first minute has 55 to 77 echoes a second, and later its usual second has about 110 probes in all.

    evencast sim run --seed 14602 --cipher stand-in --no-noise --no-twin --vouch all --pin-subnets --profile crowded --nodes 1000 --rate 2000 --seconds 1 --warm-up-least 40 --warm-up-limit 40

## Why no single gate enforces the budget
Every pool is now in `listed/pools.rs`, but senders, checks and watchers each still pace themselves. These gates were weighed, and none was built.

| Gate | Why not |
|---|---|
| A token bucket for each router at each node | Among 4,000, a node's part is one probe a minute. Any burst that is of use lets 4,000 probes through at once, so it bounds the mean and not the peak |
| A fixed slot for each sender at each router | It bounds the peak, but a probe that a change of route calls for then waits a minute |
| Either, for moved sites | Behind a flood, no watcher knows which router its probe ends at |

The last is a true limit. Each site is looked at six times a second, so that a shorter route pays for only 5 s. If 60 sites move behind one router at once, it gets 370 a second before anybody can know.

## The strays' pool, which lost for now
24dfbd4b let all looks that press on at an unlisted router share 120 a second, wherever waiting could not keep a false credit alive. It also took two knocks that missed the inlets for a sight of a route that has left. 1bce40e3 took both out.

| Form | Outcome |
|---|---|
| A stray is a site found over 1 ms short, or one that is being knocked at | 18 such sites gave 299 for a minute, and then 875. Sixty gave 2,597. My guess is that small lies never counted as strays |
| Or one that this watcher has itself found short | Not measured. `false_watchers_hide_no_shorter_route_on_a_routed_network` failed with 721 us, perhaps because a moved site's new hop was named only after measuring began |

The second form is the one to try again. A site with an inlet could also keep its whole lease by knocks, so that nobody need press on at its anchor.

## Against the aims, at 2116d786
Each run covers the first 41 s of a cold start, and so no later peak. Under `host-only` with no borrowing, and under `anchors-left-for-one-router`, some nodes still refused orders by then.

    evencast sim run --cipher stand-in --no-noise --no-twin --vouch all --pin-subnets --seconds 1 --warm-up-least 40 --warm-up-limit 40 --nodes 1000 --rate 2000 --seed SEED

| Venue | Seed | Aim | Most probes a second at a router |
|---|---|---|---|
| `--profile crowded`, with no attack | 16341 | 150 | 146 |
| `host-only` | 16342 | 350 | **374** |
| The same, with `--posts 12` | 16344 | 350 | 349 |
| The same, with `--posts 80 --tried-posts 127 --borrow` | 16346 | 350 | **462** |
| `anchors-left-for-one-router` alone, among 200 at 200 orders a second | 16343 | 350 | **928** |
| `shorter-for-a-few` alone, at 50 and at 1,000 orders a second | 8101, 16345 | 350 | **1,368 and 1,898** |

With no attack, [a long route that shortens](routes-that-shorten.md#as-it-landed) gave 151 to 214. On seed 8101 the busiest routers were in the backbone and the core, which no lot's budget names. I did not label those probes, and tried no mend.
With the 80 posts, the early side was 326 us at p99 and 20 ms at p99.9, which was not traced.

## Counting words
A profile of a start of 1,000 had about a third of its time in filing and counting watchers' words. Each count searched a site's words about eight times, and each repeated page was compared with all that its lot had said.
A count now makes one pass, and stops there unless enough watchers tell of a fault. A repeated page is known by its digest, and a member is recounted only if a third accuse its site or it has been astray.

What that saves has yet to be measured.
