# Following a long route that shortens

A model wrote this. Figures are simulated, listed, on `clean`, from one run each. A trunk between two cities loses 40 ms each way, and every credit between them is read each 50 ms. A sender's time is that of its last credit that is over 1 ms too high.

## The problem
A router's answer was the only thing that could lower a credit. Each sender in one city needs a new figure for each router in the other, and a router takes about 40 more probes a second. A city of 100 then needs 2.5 s, and one of 1,000 needs 25 s.

## The floor
No sender can know of the change before a packet has crossed the new route, which takes up to the one-way delay. Such a packet is a member's, and so only a hint. A router's proof takes one more round trip.
So **100 ms for a busy publisher cannot be had on a route of over 33 ms each way** from hints, or of over 100 ms by any means. Probes that were always in flight would approach the one-way delay, but one each 50 ms from 100 busy senders is 2,000 a second at a router.

## The options
| Option | Outcome |
|---|---|
| Every sender times every router at once | Not built. It is 1,000 probes in a second at each router |
| Neighbours vote on a fall | Not built. Colluders may be most of a city |
| One router's fall lowers every router that is about as far away | Not built. Other cities are as far, and would be 40 ms late until timed |
| One router's fall lowers those whose members answer early too | **Kept.** Members' echoes cost no router anything, and alone they move nothing |

A station needs two early members, or its only one. It loses no more than the router's fall, and only until it is timed. Two colluders with a private line can therefore make their own station late, but only within 3 s of a true fall, and by no more than that.
A station whose members all answer late on purpose is not lowered. It is timed out of turn if it is about as far as the one that fell, within a second for each 40 of the sender's neighbours.

## What each step gave
| Build | Nodes, orders a second | The two cities, and their one-way delay | Median sender | Slowest | Busiest |
|---|---|---|---|---|---|
| Before | 400, 400 | 100 and 3 members, 85 ms | 1.5 s | 6.5 s | 400 ms |
| | | 15 and 3, 83 ms | 1.1 s | 5.1 s | 200 ms |
| Members' answers carry a fall over, and neighbours are told | The same | 100 and 3 | 1.05 s | 2.9 s | 400 ms |
| | | 15 and 3 | 0.95 s | 4.7 s | 200 ms |
| An early member caps its own credit, and 80 senders may ask a router at once | 200, 1,000 | 31 and 7, 79 ms | 450 ms | 450 ms | 200 ms |
| | | 31 and 13, 143 ms | 700 ms | 1.0 s | 450 ms |
| | | 50 and 13, 143 ms | 700 ms | 900 ms | |

The last three rows are of another venue, so they do not show what their step gains alone. No honest member was ever over 1 ms late.
The first step gave little, since the proof still waited for the crowd's spread. A budget is counted by the second, so a spread of under a second buys nothing.

## A harm that it made lasting
Under a late `subnet-moves-home`, 320 honest pairs of 100 nodes stayed up to 143 ms late. The colluders' subnets leave one anchor together, their members answer early, and the fall is carried over to that anchor, as designed.
That lowered the other movers' credits too. So when their own gateways answered, no fall was seen, and they went on capping the anchor for its honest sites. A gateway's fall is now held against the anchor's round trip, and not against a credit that others can lower.
`subnets_that_leave_an_anchor_together_leave_its_other_sites_their_credit` holds that.

The whole suite then found a gain of 3.9 ms under the same form, among 40. A mover's credit fell and came back, in two ways. The anchor's answer ended the fall that had been carried over to it, and a member's early answer stopped capping it as soon as its gateway was asked.

| Mend, on seeds 1 to 3 | Gain once seen | Harm |
|---|---|---|
| Keep the fall until a later probe has timed the anchor, and have busy senders ask its gateways at once | 61 to 2,124 us | Up to 366 us |
| **Kept:** gateways show nothing of the anchor that they were behind, and a member's answer caps it until its gateway has answered | 8 to 18 us | Under 10 us |

Colluders behind a second anchor can still use such a fall, to make that anchor's sites late until it is timed.

## Two older faults that its dice brought out
Two tests of attacks failed before this landed. Both causes were in the checks of a sender's own uplink, which this change does not touch. Each mend has a test in `listed::uplink::tests` that fails without it.

| Test | Cause | Mend | Before and after |
|---|---|---|---|
| `routes_that_lengthen_and_shorten_again_are_followed_in_fifteen_seconds` | A sender forgot its hop's least round trip while another router stood in. A detour then seemed to have always stood, so the access link was taken off every credit too | The least round trip is kept | 13,342 and 13,133 us late under a detour of 13 ms, for a limit of 13,300 |
| `false_watchers_hide_no_shorter_route_on_a_routed_network` | One sender's checks lay near the 400 us that count as a queue, so a queue came and went. In the honest twin it was taken off one anchor's floor for good. The liar had less than its true distance in both runs | A queue that slight now ends only below 200 us | A pair's gain of 284 and 146 us, for a limit of 250 |

My first guess for the second was a new hop with few samples, and it was wrong. That mend also changes the run's dice, so not all of its gain need be its own. The twins settled after 117 and 174 s, where they had taken 101 and 130, which I did not trace.

## As it landed
These are at 2116d786, on new seeds, at 1,000 orders a second. Credits were read each 25 ms. The aim is 1 s, and 100 ms for a busy publisher.

| Nodes and seed | The two cities, and their one-way delay | Quickest sender | Median | Nine in ten | Slowest | Most probes a second at a router |
|---|---|---|---|---|---|---|
| 200, 16351 | 50 and 16, 92 ms | 150 ms | 450 ms | 500 ms | 600 ms | 151 |
| 200, 16352 | 50 and 20, 92 ms | 200 ms | 450 ms | 550 ms | 650 ms | 175 |
| 200, 16353 | 50 and 17, 78 ms | 150 ms | 500 ms | 550 ms | 550 ms | 152 |
| 1,000, 16354 | 250 and 80, 44 ms | 50 ms | 350 ms | 550 ms | **1.6 s** | 214 |

Nobody was over 83 us late. I did not time the busy senders apart, but on the three longer routes no sender at all met 100 ms. A venue of 4,000 was not run.

### A site that moves beside a few senders
These are under `hide-shortening:form=shorter-for-a-few`, played by the whole coalition.

| It moves | Nodes and seed | Orders | Early side |
|---|---|---|---|
| Before the start | 1,000, 8101, which gave 36 ms at 475c4788 | 48, at 40 s | At most 174 us |
| Before the start | 1,000, 16345 | 887, at 40 s | At most 167 us |
| A second after measuring begins | 200, 16347 | 5,124, in 60 s | **116 ms for 28 s**, and then under 300 us at p99 in every second |

So the lie no longer lasts, but a move in a running venue pays until it is seen, which is [5.1](bugs/5.1-lying-pays.md).

### On real routers

    evencast routers run --seed 16301-16332 --members 8 --facts listed --busy --jobs 4

Nothing was tuned to these seeds. Other work loaded the machine in both runs.

| Build | Fair | The greatest gain of a liar | The earliest honest member | Venues with an honest member over 500 us late |
|---|---|---|---|---|
| Without the two mends above | 27 | 868 us, and then 97 | 274 us | 4, in three of which the rig's wires were behind |
| 2116d786 | 29 | 59 us | 276 us | 3, by 1.1, 3.6 and 11.7 ms |

The 868 us were of one publisher on seed 16305, which credited the liar 250 us for a link of 243. So its other copies had left late, perhaps for want of a core. The second run showed no gain there.
The publishers said `fair` in two of the three late venues, which is [163.1](bugs/163.1-listed-sites-late-on-real-routers.md). In the third, nobody was over 95 us late under `fair`.

## Tests
`a_long_route_that_shortens_stops_paying_within_a_second` in tests/attacks, and `listed::tests::shortcuts` for false answers.
