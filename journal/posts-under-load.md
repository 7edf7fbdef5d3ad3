# Posts under load

## The problem
The [run at full size](signed-legs.md#at-full-size) had a head start of 556 ms, and refused 2,743 orders. [An owner that was behind disowned its posts](bugs/78.1-an-owner-that-is-behind-disowns-its-posts.md), and [a busy one borrowed more than its link could carry](bugs/78.2-a-busy-owner-borrows-more-than-its-link-carries.md).

## Hearing the posts
| Option | Verdict |
|---|---|
| Read whatever is marked as a post's at once | A simulated trial gave 158 ms. Anyone can forge the mark |
| Check the seal, and let pulses pass as rations do | Members' shards and rations share that queue, and they were the flood |
| Judge silence by what has been read | A dead post would be noticed as late as the colluders liked |
| **Check the seal, and give posts their own queue** | Chosen. Each post has room for 32 datagrams, and the queue gets every other read, so a stolen post cannot starve the members |

## Borrowing
| Option | Verdict |
|---|---|
| Owners never borrow | With the first trial, it gave 31 ms and no refusal. A quiet owner would lose its cover for a dead post |
| Borrow only for the ailing post's peers | It is the better end, but a batch would travel by two routes with one instant. Not built |
| **Borrow only while whole bodies fit** | Chosen. The limit is 30% of the wire, since a trial that used 56% on average already refused orders |

A borrower with no posts still refuses what its link cannot carry. Its only other way is to halve round trips, which lets peers read early.

Each lender still gets eight soundings a second from every borrower.

## What it gave
These figures are simulated, at p99, from one run each of seed 5201. That is the seed that showed the faults, and no new one was tried. The builds also had other fixes, so the two were not measured apart.

| Nodes | | Refused | Head start | Without the peers behind a queue | Added delay |
|---|---|---|---|---|---|
| 1,500 | Before | 456 | 55 ms | | 39 ms |
| 1,500 | After | 0 | 55 ms | 26 ms | Below zero |
| 4,000 | Before | 2,743 | 556 ms | 556 ms | 295 ms |
| 4,000 | After | 0 | 31 ms | 6.9 ms | Below zero |

At 4,000 every order was timely, the early side was 0.85 ms, and one router got 972 probes a second. Some nodes were still not ready after 125 s. **The 6.9 ms misses the target of 2.5, and was not traced.** Nor was an early side of 24 ms, at p99.9 there and at p99 in the smaller run, which had a warm-up of only 60 s.

## What is left, traced
This is the run of 1,500 again, simulated on seed 5201, before the fix below. It was stopped after the orders of its first 0.4 s.

| What showed | Cause |
|---|---|
| An early side of 24.5 ms | A neighbour's first pulse of 30 ms begins in a publisher's uplink just as the measuring does. Shares for far posts cross it with 5.5 ms to spare, and those for the nearest posts do not cross it. It was over for orders after 0.23 s. That is the first second of [5.7](bugs/5.7-other-lies.md) |
| Eight members 9 ms late for nearly every borrower | [Far posts served them](bugs/95.9-far-post-serves-a-queued-site.md). That is fixed, and is my guess for the 6.9 ms at 4,000 |
| At least eight more, 2.5 ms late | Most posts had no timing of their site, and so credited nothing |
| One owner's late side of 32 ms | It was gone for orders after 80 ms, and those peers read the first batches at nearly one moment. So I infer that relays withheld the bodies |

Sending each share at once would have spared most of the 24.5 ms, since the hold leaves about 20 ms unused. But one firm may host the posts of most lenders in a city, and could then read 190 ms early where it now reads 10. So it was not built.

A run of 4,000 on seed 9501 got about one core of a busy machine, and was stopped in its warm-up. The 31 to 55 ms among 1,000 nodes are [honest peers behind inward queues](signed-legs.md#where-it-stands), which no sender can shorten.

## A second seed
These are simulated, from one run each of seed 10301 at 20,000 orders a second. The first is of 311b138f, and the others are of ba3b3aeb with a trace. The small ones warmed up for 70 s at most. None refused an order.

| Nodes | Posts that send to a peer | Without the peers behind a queue, at p50 | p90 | p99 | Early side at p99 |
|---|---|---|---|---|---|
| 4,000 | One | 3.6 ms | 8.8 ms | **23.4 ms** | 0.9 ms |
| 4,000 | The nearest two | 1.9 ms | 3.7 ms | **6.3 ms** | 0.9 ms |
| 1,200 | One | 2.1 ms | 2.5 ms | **22.0 ms** | 0.7 ms |
| 1,200 | The nearest two | 1.7 ms | 1.7 ms | **22.2 ms** | 0.7 ms |

I first suspected relays that withhold. The cause is [a new queue at a post's own site](bugs/109.1-a-new-queue-at-a-posts-site.md). The attack starts its queues just as the one measured second begins.

| What showed | Cause |
|---|---|
| 23 ms for the first 0.35 s, among 4,000 | The busiest owner's post in New York served 136 peers from a site that got an inward queue of 30 ms. This is inferred from the report and the map |
| 7.7 ms throughout, among 4,000 | Two owners' posts in Frankfurt served about 540 peers each from a site that got an outward queue of 6.4 ms. In one order, the 79 honest peers inside were on time and 400 outside were late |
| 20 ms for the first 0.26 s, among 1,200 | One owner's post in Dallas got the same inward queue. Its other post there had an outward one of 30 ms |

| Option | Verdict |
|---|---|
| Hear of the queue sooner | Reasoned. The busiest owner sends 1% of the run's orders in 35 ms, and word from New York takes longer |
| Feed every post 30 ms sooner | [Measured before](posts-under-attack.md#what-a-queue-at-the-publisher-must-cost). Every host then reads every order that much earlier, and an outward queue stays |
| **Have the two nearest posts both send** | Built in 37b91440, for signed legs of up to 5 ms in a dense fleet. It missed the limit of 5 ms at both sizes, and is not in the product. Among 1,200, the colluders held queues at both posts in Dallas |
| Rent each post outside every member's site | Not tried. It changes the plan, and the simulated world |

**Two posts are still the best lead.** Among 4,000 they removed both causes. Nearly all the orders that stayed over 5 ms were those of a few borrowers, whose own uplinks I suspect. An ordinary node's load rose from 0.25 to 0.28 cores, it sent twice the datagrams, and repair at p99.9 rose from 0.7 to 1.4 s. The change is small: `Fleet::tell` also gives a `Serve` to the second of `Ward::ready`, with the lesser of its signed leg and the placing's credit. That trial did not feed a post that is nobody's first.

Among 4,000, one router got about 2,100 probes a second in both runs, which was not traced. Only five nodes counted as ready after 125 s. Each fleet had 75 to 165 peers beyond its cap, and the owners called every lender `late`, so I infer that no borrower could say `fair`. Among 1,200, all were ready by 52 s.

## Cases on real routers that fail on a busy machine
The case of routers that hold one reply in five was run three times at a load of over 100, and failed each time. So did its control, with 36 orders of 480 over 2 ms apart, beside 49 with the trigger. In the run that recorded them, all twelve credits stayed within 0.4 ms of the truth. So the held replies did not spread the copies, and stalls of the rig did. With the trigger, though, publishers said `fair` for at most 211 orders, against 386 in the control. The commonest reason was a queue in the uplink, which the stalls may explain. That wants a run on a quiet machine.

Such stalls are also the likely cause of the few orders that two cases of posts had over 5 ms early under `fair`. That was not proven.
