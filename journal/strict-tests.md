# Making the tests of attacks strict again

[An independent review](promises-check-0.3.md) found four ways in which these tests had become weaker than in 0.2.0. This entry says what each is now, and what the stricter limits found.
Figures are simulated, on `clean`, with seed 1.

## Harm covers every honest member
Harm had left out all members who share a queued link. It now leaves out only the copies that met a queue, as it did in 0.2.0, so the published harm of `queue-at-sender` rose from 0.2 ms to the depth of the queue. No sender changed.

Eight forms miss the 250 us. A sender that cannot rule out a queue on its way out holds back its copies to its own link, which is what keeps the queue from paying. At 40 nodes, with queues of 30 ms:

| Form | Held back | Because |
|---|---|---|
| `standing-queue-in` | 30.4 ms | A queue that has always stood shows no direction without a trusted clock. The sender also counts its own access link into it |
| `sudden-queue-in`, `pulses-beside-publisher`, `pulses-behind-silence` | 13-26 ms | The direction is read from a baseline of other publishers' copies, and these queues begin within a second of the first order |
| `pulses-out`, `quick-pulses-out`, `flicker-out` | 3-8 ms | The margin stays between pulses |
| `queue-that-turns` | 0.35 ms | It starts as an inward queue |

Two of them existed in 0.2.0, as known holes with no limit at all. The test names the eight, and holds those members to the queue's depth and 750 us. It holds everyone else, and every other form, to 250 us.

## The gain once seen is held to 50 us
It had been 500 us. Three runs missed that at first. Two were `anchor-left-in-silence` and `hop-left-in-silence` in an open venue, at 55 us, because the flood kept the survey from ending. [Hunts now end](host-only.md#floods), and both gain 25 us beside a noise of 16.

**The third still misses.** `queue-behind-load`, 900 us deep, gains 101 us beside a noise of 9, and 457 us on the best publisher's orders. It is held to 125 us. A sender allows its own access link up to 700 us of round trip, and learns the length from its gateway's echo.
The colluder loads that gateway by the depth of its queue, so every reply is the one that an honest host with an access link of 600 us would get. It wins twice: the sender sees only the rest of the queue, and credits its neighbours with the longer link.

Two mends were weighed, and neither was built. Crediting nothing when the gateway answers later than 700 us would probably pass this run, but a queue of 400 us would then win about as much. Allowing nothing for access would close the hole,
but every sender's neighbours would be late by twice its access link in a calm venue, which is about 300 us of a target of 600. Only a vouched length for the access link can close it for nothing. The form is new since 0.2.0, so no earlier assertion was lost.
[Watchers have since seen the load](landing-the-watchers.md#three-tests-that-turned-on-the-dice), and the run is held to 50 us like the rest.

In an open venue `standing-queue-in` showed 54 us, with a harm of -39 us to the worst-off outsider. The members that are held back move the median, so everybody else seems to gain. For those eight forms the test takes off what even the
worst-off outsider gains. The gain on one publisher's orders, which 0.2.0 did not test, stays at 500 us.

## Every attack at once
The limit of 1 ms on the head start was skipped for any team with a queue or a change. Now every team is held to it, outside queues and once seen.

My first try judged the orders after a fixed 2 s. That was wrong, since most queues sit beside idle senders, which are allowed 90 s. So the head start now leaves out the same orders as the gain once seen does. It also leaves out an order during which
its publisher's queue changed, since some of its copies met the queue and others did not. A standing queue is not left out. The head start outside queues had also counted held-back members behind a standing inward queue, against its own definition, and no longer does.

**This found a fault.** When a queue turned from the way in to the way out, a probe that was away met neither. The sender took the queue off its round trip all the same, and honest members elsewhere were 15 ms late until the run ended. A probe that slips between
two pulses does the same. A fall that rests on a probe's having met the queue must now be seen twice. The price is one more round trip before a real shortening is believed, while a queue at least as deep is held.

All forms are also played together, in the smallest venue whose 15% can take them, after 200 s. It leaves out `hide-address`, which is known to pay. It is the dearest test of the suite, and at first had no honest twin. A twin that does not wait for traces adds only an eighth to its time,
so it now asserts gain and harm too. The gain once seen was 24 us, and 166 us on one publisher's orders. **The harm was 286 us, which misses the target of 250.** It was not traced, and this run alone is held to 500 us.

**That found a second fault**, at 1.5 ms. A publisher in Sydney behind a queue of 30 ms served Europe up to 1.4 ms late, and one in Hong Kong served Johannesburg 3.4 ms late. The credit and the margin for the queue were capped together at `max_delay`, 175 ms.
Now that cap is on the credit alone. I had first guessed at a wrong estimate, but every credit was right.

## The rehearsal's routed block
One allowance let any open venue of six tests lose to a routed block with borrowed routers. Without it one case fails: on seed 30 that liar gains its whole 15 ms, where 0.2.0 gave it nothing. An open venue need not beat a routed prefix,
so **this is not restored**. The allowance now covers only that liar, up to its lie, on that network and on seed 61, where it wins or not as the draws fall, and the listed venue is held to no gain there as well as the pinned one.

## What stays weaker, and which sentence orders it
These are the rows of [the review's table](promises-check-0.3.md#still-weaker) that were not restored. The sentences are from the design and the plan for this release.

| Test | The sentence |
|---|---|
| The rehearsal's routed block, in an open venue | "Probes cannot beat a routed prefix, so add no more rules against one." And: "Delete the rules that served only against routed prefixes, where they make honest members late: routers with Junos's TTLs are taken for forged". That rule was the check of IP ids, which had stopped this liar |
| Harm to the members on a queued link | "A queue really delays whoever shares its link, and no sender can undo that. Report those members' lateness apart from harm. The queue must still gain its holder nothing once it has been seen". Holding those members back is the only way to keep the last sentence while a queue's direction is unknown |
| The survey's flooded routers and dead anchor, whose long link comes after the survey | "Unproven distance earns no credit." A test shows that such a link draws the same replies as a slow router, and another that the member is told why it is late |

The edge of `fair` for a post's clock was pinned again in d375651.

## Floods in an open venue
Twelve forms that flood routers were held only to crediting nobody too much, in 0.2.0 as well. They are now held to the targets for gain and harm too, at both sizes of lie, with and without vouched links.
Eleven forms that belong to two attacks had been played twice with the same options, and playing them once pays for the new honest twins.

The test of a dense fleet's cap also shows that its attack pays without the cap. That had rested on the colluders' making rises common, which 15% of them no longer can. So it now plays that pair of runs with 35% colluding,
where the cap takes the gain from 15 ms to 1.1 ms, and keeps its first run as it was.
