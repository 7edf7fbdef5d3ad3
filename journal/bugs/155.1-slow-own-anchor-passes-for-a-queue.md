# 155.1: A sender's slow anchor passes for a queue in its uplink (open)

A model traced it on real Linux routers, after [a tester](122.2-openings-count-as-missed-copies.md#a-second-tester) had seen a liar gain 3.4 ms there.

    evencast routers run --seed 7013 --members 20 --facts listed --busy --json 7013.json

**How it shows.** All 17 honest members share one LAN, and the three liars sit behind the same metro router. The judge finds a gain of 3,404 us. Every sender says `degraded`, and tells its neighbours `uplink`.
At 2116d786 it was 3,389 us. A run on starved cores gave 0.9 s, but the rig's wires were then behind on 90% of frames.

**Cause.** No lie earns anything. The two listed liars are credited 2.1 and 4.3 ms, and are 2.5 and 4.3 ms away. But the LAN's anchor answers 3.1 ms late, and the roster lists no slowness for it. Each sender takes that for a queue that has always stood, and sends the copies that cross its uplink 3.3 ms sooner. Only liars are outside.

The review could not find that slowness. The two routers below the anchor are slower still, and every signer sits below all three, where a slow anchor and a queue draw the same replies.

| Option | Outcome |
|---|---|
| Ask the hop past the exit | The sender does. That hop is 8.6 ms slow |
| Bound the queue by a gateway outside, less both sites' vouched last links | Not built. It would end this case, but a neighbour could then hide a true queue behind one site whose length is overstated |

## State
It is open, and errs on the safe side for a queue. Listing the anchor's `slow_hop_us` from the provider's figures should end it, which was not run.

`a_senders_slow_anchor_is_no_queue` rehearses that venue in virtual time, and is expected to fail. Two liars gain 2.9 and 3.3 ms there, and the sender says `fair`.
