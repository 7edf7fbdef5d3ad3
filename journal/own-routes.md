# A sender's own route, without a storm

Among 4,000 listed nodes under attack, one router got [up to 3,121 probes a second](landing-the-watchers.md#at-full-size), where the aim is 350. Every figure here is simulated, and from one run, unless it says otherwise.

## The cause
A log of each probe showed up to 2,242 in one second that expired on the route to one gateway, from about as many senders. When watchers told of a delay, each sender took it off an old sample and checked its own route at once.
It also compared the result with the anchor's distance, and not with the credit that watchers had already lowered. So every sender checked every site that had moved.

## The design
A delay now only raises a suspicion. The check waits for the anchor's own turn, which already has a budget and comes sooner for busy senders. If the anchor is silent, the sender steps back to the first hop that answers, and the site keeps that much.
That bounds the harm of a false suspicion, so the sender can go by the least of many samples. One rule thus answers [61.1](bugs/61.1-pulsed-load-makes-neighbours-late.md) and [61.2](bugs/61.2-swinging-queue-hides-a-shorter-route.md), which had pulled opposite ways.

| Option | Why it was not built |
|---|---|
| Only the watchers check | A route that leaves its anchor for a few senders alone would pay for good |
| Check at once, with one token for each anchor | Sixteen delayed sites in a lot would draw 640 a second at first (calculated) |
| Ask again when an echo to a gateway is lost | Every gateway that is silent by nature would get three times the probes |

## The first batch, at 4,000 nodes
The command is that of the runs at full size. These seeds had shown the bugs, so they are not fresh.

| Seeds 9301, 9302 | Before (891fc32b) | The batch that 3362daf5 brought | Aim |
|---|---|---|---|
| Most probes a second at a router | 3,121, 2,270 | **660, 667** | 350 |
| Head start at p99 | 343, 323 us | **440, 356 us** | 300 us |
| At most | 123, 41 ms | 0.75, **47 ms** | |
| All fair | 103, 103 s | 103, 103 s | 120 s |

The head start at p99 grew on both seeds, which I did not trace. The 47 ms was [59.3](bugs/59.3-a-few-orders-leak-at-full-size.md).

## The second batch
The logs showed three more looks that added up. ff030da7 bounds them, and I did not run it at 4,000 nodes or measure each apart.

| Probes a second | From | Now |
|---|---|---|
| 576 at a core router | My new traces. A dozen flooded lots in one town all stepped back to it | One trace in a sweep, over all sites. A check starts at the hop before the gateway |
| 301 at a gateway | Senders' echoes out of turn. By reading, each liar behind it answered early, and so prompted every sender three times | One prompt in a sweep for each place |
| 205 at a flooded anchor, among 1,000 | Starting senders tried datagrams, and tried again after each was lost | Out of turn they only echo, unless they have seen branches |

Among 1,000 nodes on seed 9172, the busiest router got 630 a second before, 371 after the first batch and 292 after the second. On the new seed 9411 it then got **363**. The two had head starts of 269 and 274 us at p99, and were all fair at 50 s.
A router that two lots share still gets both budgets, which seems to explain 531 among 4,000 on seed 9302.

## Probes on `routed`, with no attack
Subnets of one router were taken for several places because signers measure a slowness for each, such as 9,064, 9,070 and 9,210 us. Those within 400 us are now one place, at the greatest.
That was not the busiest router, though. Among 1,000 nodes on seed 4301, in the first 40 s, it got 163 a second. A border router got 205, of which 127 expired there on their way to sites with no anchor. [Slowing those](landing-the-watchers.md#what-still-misses) would leave their members late for minutes.
After both batches the two busiest got **173** and 132, where the aim is 150. No node was fair by then, so this does not compare with the earlier 282.

## Ten minutes of churn
This is 891fc32b, on a new seed. Of the copies, 0.0015% were over 1 ms early, where the aim is 0.005%. The head start was 3.5 ms at p99, and its early side 151 us. No order was refused. One router got 237 probes a second.

    evencast sim run --nodes 1000 --rate 25 --step-us 5000 --seed 9401 --vouch all --pin-subnets --attack slow-replies+phantom-hops --no-twin --cipher stand-in --warm-up-limit 300 --scenario bench/measured/ten-minutes-of-churn.toml

## A shortening behind a flood that lets 1% through
It stopped paying after 57, 56 and 58 s, where the aim is 70 s, and left no mean gain. These are of ff030da7, on the new seeds 9421 to 9423.

    evencast sim run --nodes 60 --rate 8 --seconds 150 --step-us 5000 --seed N --vouch all --pin-subnets --cipher stand-in --no-noise --attack hide-shortening+false-watch:start=2s:lie=30ms:form=anchor-left-unseen

## What was not attempted
I only read these again.

| Left | Why |
|---|---|
| A shortening of 200 us behind a flood | One leaked reply jitters by as much. Each further sample costs a watcher about 16 s (calculated) |
| [5.2](bugs/5.2-unseen-shortening.md) | A queue that has stood since an unlisted sender's start draws the same replies as a longer link. The one fix caused two worse bugs |
| [5.4](bugs/5.4-own-queueing.md) | Both attempts to learn the link's rate refused orders on healthy links |
| [5.5](bugs/5.5-false-fair.md) | Colluders can make themselves seem late, so a smaller allowance would let them degrade every node |
| [15.9](bugs/15.9-wide-netmask-skips-the-survey.md) | Crediting a joiner before it is timed would credit unproven distance. The false `fair` in its test could still be mended, in the survey |

## Two short runs of f33efab1
Under `hide-shortening` at 500 simulated nodes, on seed 4301, the best colluder gained 27 us once its change was seen, where an earlier build kept 99 us. Nothing was aimed at that, so it may be luck. With every order counted, it gained 2.4 ms over the 2 s that were measured. Some forms shorten their routes just as measuring begins.

On real Linux routers, 13 of 13 listed venues of 8 were fair, on new seeds from 9501 on. The machine was busy, so `--busy` judged lateness by the senders' credits. The rest of the 64, and the 32 venues of 20, were not run.
