# 10.7: a member hides a shorter route by answering traces late (open)

**Found by** the second fairness tester, a model, on real daemons and Linux routers. **Partly fixed:** what the tester showed is mended, and narrower forms are left. Its grade was Wrong.

## How it showed
The venue listed no sites, and a member's last router made no ICMP. Its route shortened from 60 ms to 5. Its host answered each probe that reached it with `time exceeded`, 110 ms late.
It read 55 ms early while the publisher said `fair`, and still did after 120 s. It needed no flood and no routed address.

## The cause
A member with no blind address was traced by its own, starting at the beacon's depth. On a shorter way that probe reaches the host. Any reply about as late as the beacon's
lifted the cap, and the deepest hop that answered set it. So a host decided both. It could as well have replayed the whole old way, or ended the trace with a filter's error.

## The first fix
Its rule has since been [replaced](../shown-ways.md), after [18.4](18.4-silent-hop-lets-a-host-play-the-beacon.md) and [18.5](18.5-filter-before-the-beacon-hides-a-shorter-way.md).

`track/course.rs` replaces that trace. It probes every depth twice, once on the orders' flow and once towards the beacon, and reads the pairs from the sender's end.
A host can play only what lies past its last router, and that router is either mute or another than the beacon's hop at its depth. So the first difference comes before any forgery, and it sets the cap.

- Only a later hop whose IP id lies in the real router's series cancels a difference, and a cap is lifted only by two such comparisons in a row.
- A cap falls at once, and rises only to the least of eight round trips. With the least of two, the member was still 3 to 5 ms early on an overloaded machine.
- A depth that has once differed must agree by a reply. Silence there lifts nothing, and neither does a longer route or a new finding by itself.
- A difference is asked about three more times, on other flows, since a spine may be slow or mute.
- A capped member that does not answer from near its cap counts against `fair`. That also mends the tester's lead in which such a way grew, and the member was 40 ms late under `fair`. It is still late, and the sender says `degraded`.

## The same mistake elsewhere
| What a host could slow or withhold | What it decided | Now |
|---|---|---|
| Its gateway's answers and its own | A node started without tracing a way whose gateway and member had answered, since those "would cap" the beacon. In rehearsed seed 7055 the beacon lay through the city's other provider, and a liar gained 10.6 ms | A venue of up to 32 credits nothing until the way is traced. One of up to 256 waits if the gateway is no deeper than the beacon. Waiting for every way made 100 members miss their 45 s |
| Its turn among members with one finding | The first member's trace counted as the check of all | Each is checked |
| Its answer to the probe that guesses its depth | Where the first trace of a blind address starts | Left. A walk finds the same end from any start, so that costs only seconds, in which a small venue does not start |

## What it costs
A comparison takes two errors from every router on the way, and Linux makes one a second for each prober. These are 200 rehearsed open venues (seeds 7001 to 7100, simulated), judged by 90 s at the latest.

| Design | Members that some sender serves late |
|---|---|
| Before | 495 |
| A comparison in each of a member's turns | 563. The surveys starved |
| One in 12 s while the node surveys | 516 |
| One in 20 s and only on a prompt, with other flows and IP ids to excuse spines | 499 |
| With the wait for traces and the other mends of [5.7](5.7-other-lies.md) | 512 |

The first rule, that any plain difference parts the ways, capped honest members behind slow and mute spines in the sender's own city. A later build capped one at nothing in `no_large_lie_pays`: rounds of retries left a second apart, as a spent router's errors come,
so the last witness of each round took the only one. A silence now needs two witnesses in a round. A restart in a venue of up to 256 takes two seconds more for each member with no blind address.
A member whose way really has left its beacon is late by all that lies past the parting, until its panel's hourly survey.

## What is left
[The later rule](../shown-ways.md) ended the forms that needed a flood, a silent router, a filter, or a last router that answers as late as the hop that it replaces. That entry shows why the rest cannot be told from an honest way.
In a venue of over 32 a beacon still stands in until the way is traced, since the attempt to wait for every way failed, as the table above says.

## Tests
`track::tests::forgery` plays six forgeries on three shortcuts. `a_slow_gateway_does_not_win_a_beacon_that_lies_off_the_way` and the rehearsal's `unlisted` hold the sibling.
`a_replay_pays_nothing_where_ip_ids_can_be_predicted` is expected to fail.

## State
| Part | |
|---|---|
| What the tester showed | **Fixed** |
| The wait until the next trace | **No fix is possible**, as for [5.1](5.1-lying-pays.md#state) |
| Routers whose IP ids a host can predict | **No fix is possible.** A probe that reaches the host tells it all that the real router would have known, and the reply holds no secret. So the host sends the very bytes that the router would, at the same time. Crediting nothing behind such routers would make every honest member there late for good |
| A member whose route has left its beacon is late | **No fix is possible** without a new survey. Past the parting, its honest hops and forged ones look alike. The wait for that survey is 5.15 |
| A beacon stands in until the route is traced, among over 32 | **Two real attempts failed** |

The second attempt let a node take orders as now, and held back only `fair` until every route was traced, for at most 300 s. These are simulated `clean` venues with no liar.

| Members | All take orders after | All say `fair` after |
|---|---|---|
| 40 | 17 s | 26 s |
| 100 | 27 s | 78 s, where the limit is 45 |
| 250 | 49 s | 300 s, when the wait ran out |
| 500 | 97 s | 300 s, likewise |

Each sender must ask each subnet's own hop, so the wait grows with the square of the venue. A large venue would hardly ever say `fair`, and I took it out.
