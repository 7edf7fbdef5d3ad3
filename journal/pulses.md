# A pulsed uplink: what can be done, and what cannot

A model wrote this. Figures are simulated, on `clean` with 20 nodes and seeds 1 to 3, unless they say otherwise. testbed/sim/tests/own_uplink.rs has the set-up.

## What no publisher can do alone
Suppose that every copy must cross one link, and that a neighbour can put a burst of depth D into it at any moment.

1. **It cannot land the copies together.** Copies to a near and a far peer must leave at different times. After the far one has left, the neighbour may or may not fill the link just ahead of the near one. The publisher has seen the same in both worlds when it lets that copy go,
   since news of a queue takes at least the queue's length to return. The copy lands D later in one world than in the other, and the far copy lands alike in both. So in one of them the two are at least D/2 apart.
2. **Holding the order, or sending the key later, changes nothing.** Whichever packet makes an order readable must cross the same link, and the argument holds for that packet. Waiting for calm does not help either, since a calm link says nothing of the next millisecond.
3. **It cannot know of a pulse that no check has met.** If checks leave at random, one in every T, the link is full for about T in all before one meets the queue, however that time is cut into pulses.

So only a host past the link can land such orders together, which is what [posts and lenders](ways-out.md) do. A publisher with neither has these choices.

| Option | Outcome |
|---|---|
| Refuse orders while it knows of pulses | Not built. Nobody would read early, but a neighbour that fills the link for 2% of the time would stop the publisher for good, and so would an honest upload |
| Draw lenders by lot, unasked | Not built. Three of five collude in 2.7% of draws, and then read every order about 150 ms early, unseen. The pulse that sends a publisher to them wins 10 to 30 ms |
| Hold the neighbour's copy until a check that left with the others is back | Not built. It takes a check for each batch, up to 333 a second, and a friend of the neighbour's outside still reads between two pulses |
| **Set the neighbours back by the deepest pulse, and say `degraded`** | This was the design already, but it missed many pulses. The rest of this page mends that |
| **Refuse orders while the queue overflows** | Built, since [a lost copy has no bound](bugs/87.1-full-uplink-drops-copies.md) |

## Pulses that were never seen
The catalogue's pulses are square, so their depth recurs. A real burst fills the link at once and then drains, which is just what the checks had been taught to forgive as a stall. So I judged each order by what its publisher said as it landed.
The table gives the last time, in a minute of pulses, at which an order was read over 3.5 ms apart under `fair`. Before the change, "apart" ran from the first reader to the median. After it, it ran to the ninth in ten, which is stricter.

| Pulses | Publisher | Before | After |
|---|---|---|---|
| A burst of 30 ms that drains, every 400 ms | Busy, listed or open | The whole minute, on the one seed where the median moved | 1.3 to 1.7 s |
| | Quiet, open | The same | 2.1 to 3.4 s |
| | Quiet, listed | The same | 2.9 to 8.5 s |
| 120 ms in every 6 s, of a changing depth | Busy | Until the last or last but one pulse | 0.2 s |
| | Quiet | Until the last pulse | 6 to 24 s |
| 30 ms for 200 ms in every second | Busy | Up to 0.2 s | 0.2 s |
| | Quiet | 0.3 to 24 s | 0.2 to 2.3 s |

| Change | What it gave by itself |
|---|---|
| **Onsets.** A check that is deeper than the one before, and whose witness is as late, is an onset. Three in a minute are pulses, if they are an eighth of all onsets. A surveying sender now has witnesses too | Busy publishers saw both shapes within 2 s |
| A quiet publisher with neighbours checks at its share of 16 a second, where it had 6, or none in an open venue | With the first change, quiet ones saw bursts after 3 to 26 s, and one of six never did. It was not run alone |
| After one onset that no witness refutes, it checks several times as often | 2 to 8.5 s |

Those runs checked six times as often, for 20 s. That drew 364 probes a second at a crowded router, where a test allows 350 and there had been 335. It is now four times, for a minute, and eight busy senders share a router's quick checks where ten did. The router then gets 309.

A quiet listed publisher then still took 13 s on one throw of the dice, where its test allows 10. It had left a share of the checks for every member behind its anchor. Now only those that publish count. The table was not measured again after either change.

A publisher with no neighbour counts onsets too, since whoever fills its link need not be a member. It counts only those of over 5 ms, or ordinary jitter would degrade every publisher for good.

## Wrong guesses
- **That one sight, with its witness, could end `fair`.** Where routers hold a fifth of their replies, two agree by chance once in a thousand checks, which is every 40 s for a busy sender. So onsets are weighed against those that the witness refutes.
- **That the checks were at random.** A surveying sender that was not busy checked exactly once a second, and never met bursts that came every 400 ms.
- **That a lost witness had made an honest member late** by 271 us under `pulses-behind-silence`. More senders now knew of that queue, and one took it off the first round trip to a near router, which was shorter than the queue. That member then passed for a neighbour.

## The 13 forms again
With five lenders, 150 listed nodes and 500 orders/s for 8 s, on seed 87101 and with stalls, the settled head start was 416 to 451 us at p99 in all 13 forms of `queue-at-sender`. No order was refused, and no copy was missing.
The added delay was 96 to 156 ms, so [as before](ways-out.md#what-it-does) these figures do not count without near lenders. That build lacked the last change above. The run among 1,000 nodes was not repeated.

## Costs
- Three bursts of over 1.1 ms that checks meet within a minute set a publisher's neighbours back by the second deepest, for a minute, under `degraded`. An honest neighbour's uploads do that too.
- A publisher with neighbours sends up to 12 checks a second. Each has a witness for a minute after any check was late or lost.
- Where over eight busy senders share a router, each checks up to a fifth less often than before.
