# A cut must not raise a credit

"Rehearsed" means Linux's rules in virtual time, on the networks that `evencast routers` draws. "Real" runs shared 28 cores with other work, at a load of 100 to 200.

## The problem
A test on real routers failed once, because a liar below a slow anchor gained its whole 15 ms. The first guess was that the signers' review had missed the slowness. But that test runs no review.
The clue was that the wires had been behind on 3% of their frames. A daemon drops a reply that comes over 50 ms after its stamp, so late wires are a short cut. Stopping the rig for 6 s gave the same 15 ms.

A sender gave up an anchor after six misses, or three at its start, and never asked it again. In a cut it gave up all of them, and then timed the hop before each gateway with no anchor as a cap. That hop was the slow router.
So any cut of a few seconds turned a listed venue into one with no anchors until the next restart.

## What else a cut broke
The rehearsal was given cuts (`CUT=3-9`), and found more.

| Fault | Effect | Mend |
|---|---|---|
| A silent cap was forgotten | The credit rose in the cut | Its misses count only while the site itself is heard |
| Late misses of echoes flipped the kind of probe for a gateway that ignores ping | Most traces to it could not end, and a start took 24 s | A trace uses the kind that was last answered |
| Traces spent their sieges in the cut | Members were late by their whole distance | A gateway that answers again begins the search afresh, once in five minutes at most |
| A router's "no route" counted as the gateway's answer | Real, after 12 s: far members were taken to be next door for good | It ends no search, and voids the trace if the gateway has ever answered |
| The uplink's check moved to another router and kept the old least round trip, or never took its anchor up again | A false queue of up to 49 ms, so everyone else read early | It goes back to the router that answered pings, and asks the one that it gave up |
| The search for a nearer way out spent its 16 tries in 400 ms, at routers with no errors left | The same. Probably also the real 1.8 ms on seed 2001, with no cut | Unanswered tries are made up for, and places are tried in turn |

These are unfair venues among 64 rehearsed (seeds 2001-2032, equal branches), five seconds after a silent cut or once every node says `fair`.

| | No cut | 0-4 s | 3-9 s | 10-40 s |
|---|---|---|---|---|
| Before | 6 | 13 | 10 | 15 |
| Anchors stay as caps, and are taken up again | 6 | 11 | 9 | 11 |
| Also the mends to traces, and the first to the uplink | 5 | 7 | 7 | 7 |
| All, with the new audit, and with half the routers saying "no route" | 5 | 5 | 6 | 5 |

On real routers, stops of 2, 4 and 6 s then left the venue fair, in one run each. One of 12 s showed the fault of "no route", and was fair after that mend.

I also thought of never giving up an anchor while its gateway is silent too. A dead anchor and a muted gateway would then keep a stale credit for ever, so it was not built.

## Keeping step with a router
A small venue sent each router one datagram on every whole second, and Linux makes one error a second. In the rehearsal those datagrams took every error from a siege for 13 s. They now leave at random within 400 ms.
This is probably also why `doctor` sometimes heard no far router beside a running node, though I did not catch it doing so. `doctor` now counts the errors that the node wins too.

## Open venues are still frail
A survey believes single probes where it expects silence. Three that were lost in a row put a member next door for good, and that was the fault in all three real failures of seed 5 whose verdicts I saw, among 16 runs.
In 2da7368 a stop at the host's own router was asked about once more. With a cut of one second and 120 seeds for the nodes, that took this fault from 13 runs to 2. Other faults make somebody late in 46 of them, and most of those are at the senders whose router says "no route".

**That mend was taken out again, so the fault stands.** With its extra probes, three simulated tests of open venues failed: a credit 254 us too high against 250, a harm of 297 us against 250, and a pair's gain of 6.4 ms against 5.5.
The mend probably only shuffled the luck of tests that are near their limits, but that was not shown, and the limits were left alone. The fault makes a member late, and never early.

Asking that question in earnest, with retries, was worse. It changed the order of the votes, and with no cut at all a member was late in 18 runs of 60, because voters take their own long uplink for a rise. That still happens in 2 or 3 of 120.

## A busy sender looks at gateways sooner
The test of `subnet-moves-home` failed after these changes. It was no fault of theirs: 7 of 24 simulated seeds failed both before and after, because a gateway was asked only every 4 s.
A busy sender in a venue of under 200 now echoes the gateways with each turn of their station. The median time to see the move fell from 3.1 s to 1.5 s, and 2 of the 24 seeds fail. The aim of 1 s is still missed.

## How often the tests on real routers pass
These are runs of all 19 tests, in the debug profile, on builds with more and more of these mends. In 16 runs at a load of 100 to 200, the only failure was the open venue of seed 5, twice.
The last build passed twice on a quieter machine, and once on two cores. In between came a spell when the wires were behind on up to 97% of their frames. At least nine tests failed in the one whole run of that time, and one in a run on two cores. Both were stopped, and I did not trace them.
In 16 runs of seed 5 beside them, a liar once gained 3.2 ms. So an open venue can still give a wrong answer under such loss.
