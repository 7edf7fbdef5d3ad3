# Landing the watchers

[Watchers](watchers.md) were [held back](held-back.md) by a gain of 56 us, two attacks that paid more than against ballots, and a slow start. Every figure here is simulated, and from one run unless it says otherwise.

## The 56 us
The guess was that a lost copy had broken a spell in the measure. A list of every early read showed otherwise. The winner, `floating-address`, was credited nothing, and had read five batches 10 to 47 ms early. They add up to the whole gain.
It got them by repair, while two of its friends read 143 ms early and had yet to be found. So the gain grew with the time that watchers took, which was up to 100 s.

| Why they were slow | What changed | Until both far floats were found; the gain |
|---|---|---|
| A conviction at a higher hop takes 30 probes at one error a second, and held the desk all that time | Up to three audits with a lead go on aside, each at its own router's pace | 94 s; 75 us. By itself it gained nothing |
| False reports never ended, so nobody screened for 28 s. An accuser had one vote in *each* lot, and a small lot made that heavy. Convicted members were screened and proved again | One vote over all lots. A weak report gets every other turn. A proof ends once the finding stands. These were measured together | 42 s; 12 us or less |

I also changed the measure, so that a friend's spell covered a read that the simulator saw come by repair (f5874289). That excuses reads which counted before, and the test passed without it, so it was taken out. Such reads still happen, and an unlucky draw could fail that test again.

## Three tests that turned on the dice
Any change to the watchers draws other random numbers, and three tests then failed narrowly.

| It showed | The cause | Now |
|---|---|---|
| A gain of 56 to 68 us under fifteen forms | The *honest* twin was late. A cap lay right at the tolerance of 200 us, so jitter tossed half of the senders' credits by that much | A cap counts by degrees from 200 to 400 us, and the test passes |
| `queue-behind-load` gained 131 us, where an exception allowed 125 | A loaded gateway passes for a long access link. But no outsider's probe crosses that link, and watchers already tell of a gateway's delay | A sender whose gateway is delayed credits no access link. The gain is 36 us, and the exception is gone. Subtracting an estimate of the load gave only 111 us |
| A lead of 475 to 519 us in five builds, where 500 are allowed | Five orders are already booked when `queue-that-turns` turns, and are 30 ms early. Their spell lasts 0 ms, so the run passes for steady, and jitter decides how many reads their sum is divided by | No sender can avoid those five, so the check was wrong. Its replacement leaves out the reads inside spells, and holds in every run. A second reader, a model, found it as strict |

Three rehearsed venues of under 40 members also failed with audits aside, and passed without them. They also passed with another change undone instead, so that may be luck. Such a venue is short of errors, so it sets no audit aside.
A later draw of one of them left a member 30 ms late, 13 s after a cut. Its watcher was walking up from the cut, at one error a second. It now tries the anchor's depth first.
And a sender took the longest queue that it *remembered* off a delayed gateway's round trip, which counted one detour twice. It now takes only a standing one.
Yet another draw let an honest site lapse under `flood-victims-echoes`, 7 ms late. Few watchers had told of a leak, so a lease held under 100 tries. The full pace now takes eleven tellers and not sixteen. False word then buys 63 probes a second for each lot, and not 46.

## The cold start
It had not grown worse since the first build, as was thought. It turns on the seed: `fair` allows a fifth of the peers to be unconfirmed, and on seed 4302 floods hid 24%.
A flooded anchor gives two answers a second, so sixteen for each of a lot's 29 sites take 220 s (calculated). No schedule could mend that.

| Option | Outcome |
|---|---|
| Confirm a site by any few watchers | Not built. Colluders hold five seats on average, so it takes eleven, which saves only a third |
| Excuse more peers | Not built. `fair` would rest on time alone |
| **Three wardens for each site, of whom two confirm it** | Built, for venues of 200 or more. Colluders can falsely confirm one of their sites in sixteen, but the allowance already excused all of them, and no credit depends on it |

On seed 4302, 250 peers were unconfirmed at 50 s before, and 197 with wardens. Then 69% of the senders still waited for a site that was far nearer than its anchor, whose watchers were behind a flood. Such a site now counts as unconfirmed, like any other, until they agree.
A lot also reaches the pace of a flood sooner the more sites it has. Those two were measured only together, below.

**A pressing look told of no delay.** It asked neither the anchor nor the gateway again, so `shorter-for-a-few` still had 20 ms from 39 of 85 senders at 62 s. It now asks both. My first try put the echo in the lot's budget, which stretched the leases of lots that share one.
At 4,000 nodes, 5 of 85 senders then still gave 89 ms at 120 s. By reading, they waited for a second sample of the gateway, so in a large venue a node that is starting goes by the first.
I first let every node do that, since a queue's holder can delay its neighbours anyway. A reader, a model, showed that pulses of *load* make them late through this very rule, even with two samples.

## Half of the controls
| Option for [42.1](bugs/42.1-half-the-controls-move-along.md) | Outcome |
|---|---|
| Convict if most watchers see the member and its gateway differ | Not built. Eight branches do that for seven watchers in eight |
| Excuse a split only if both routers are as far | Not built. Branches with unequal numbers of hops would convict honest members |
| **Compare which controls went along** | Built. One mover of six stalled at ten watchers, until a split also counted as a vote for an audit |

## What was measured
These are of 1e994893, under `host-only` without `queue-at-sender`. Seed 4302 guided the mends, and the other two had been run before. A flood's pace was then 210 a second, and is now 190.

| Listed, 1,000 nodes, seeds 4301 to 4303 | Ballots (a8da8309) | Watchers | Aim |
|---|---|---|---|
| All fair | Not by 70 s | 50, **63**, 50 s | 60 s |
| Head start at p99, 70 to 75 s after the start | 15.2 ms | 299, 273, 276 us | |
| Most probes a second at a router | 4,329, 5,195, 2,913 | **375, 371, 378** | 350 |

At 500 nodes, on seed 4301, 28 of its 29 attacks gained at most 27 us, and harmed by at most 40 us where the output showed it. `hide-shortening` kept **99 us**, 80 s after the start, which is the size of the last miss but one below.
At 4,000 nodes, on seed 4301, 3,932 said `fair` at 110 s, but **not every honest one by 120 s**. One router got **436** probes a second, and `shorter-for-a-few` made the head start **129 ms** at p99. A run of its mend at that size was cut short, and gave no figure.

These are of 56213e2e, on seeds 9171 to 9173, which nothing had been run on.

| Listed | Ballots (a8da8309) | Watchers | Aim |
|---|---|---|---|
| All fair, 1,000 nodes | Not by 75 s | 50 s on each | 60 s |
| Head start at p99 | 15.2 ms | 274, 266, 263 us | |
| Most probes a second at a router | 3,757, 5,188, 4,526 | 339, **630, 496** | 350 |
| Until a shortening stops paying, 60 nodes with lying watchers: no flood, one seed; nothing gets through, two seeds | | 4.6 s; 59 s | 10; 120 s |
| The gain that is left after that | | 10 us; **112 and 105 us** | 50 us |

The other runs of that time were cut short. The 630 were not traced. They may come from the seed, or from the quicker rise to a flood's pace and the senders' checks of their own routes, which came after the first table.

## What still misses
**Probes on `routed`, with no attack:** 282 a second at 1,000 nodes, where the aim is 150. A log of each probe showed two kinds of router.
One has five subnets, which senders take for five places, so it gets 174 echoes and 65 audits. The other is the hop before 13 sites with no anchor, and gets 89 traces and 78 echoes.
Each sender must trace each such site once. Within the aim that would take nine minutes (calculated), and those members would be late meanwhile, so I did not slow it. The mend is for senders to take the hop from the watchers, as [one tracker](one-tracker.md) does.

**A shortening of 200 us behind a flood** gains 92 us at 71 s, and nothing at 151 s. Jitter makes some leaked replies seem as far as the anchor, which buys the longer lease of a flood.
I first blamed the tolerance for a hop before silence, and lowering that changed nothing. Allowing for a leaked reply's jitter in the *size* of a shortfall took the finding from 76 us to about 300, and did not bring it sooner.

**Findings are still not signed.** The [reasons](watchers.md#decisions) stand, and nothing was built.

## At full size

These are simulated, on seeds that nothing had been run on. f2bc6635 is before the second batch of mends, and cfd2dfcf after it.

    evencast sim run --nodes 4000 --rate 20000 --seconds 1 --seed N --vouch all --pin-subnets --attack host-only:without=queue-at-sender --no-twin --cipher stand-in --warm-up-limit 125

| Seeds 9301, 9302, 9303 | f2bc6635 | cfd2dfcf | Aim |
|---|---|---|---|
| Head start at p99 | 0.45, 47, 68 ms | 343, 323, 298 us | 300 us |
| At p99.9 | 115, 47, 137 ms | **123**, 0.61, 0.39 ms | |
| At most | 115, 47, 143 ms | **123, 41**, 0.50 ms | |
| Added delay at p99 | 32, 41, 32 ms | **34, 40, 39 ms** | 15 ms |
| Most probes a second at a router | 434, 536, 516 | **3,121, 2,270, 1,924** | 350 |

**No run counts**, because of its added delay, which was not traced. No order was refused.
The second batch bought its head start with four to seven times as many probes. The likeliest cause is that each sender now checks its own route when a gateway is delayed, which would break the rule that no anomaly makes every sender look. [A later trace](own-routes.md) bore that out.
