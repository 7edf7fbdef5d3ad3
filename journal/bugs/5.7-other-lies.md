# 5.7: other lies pay

**Found by** the project's own attack runs, and listed by the reader of its records, a model. **Partly fixed.**

## How it showed
At 44c44f3, 4,000 vouched nodes under every attack at once had a simulated head start of 53 to 194 ms, and a liar gained in 13 of 128 venues on real routers.
The work on 0.3.0 closed most of those forms for a venue that [lists its sites](../listed-sites.md). This round looked at what still paid in an open one.

"Rehearsed" means the real routers' shapes in virtual time: seeds 1 to 100 with 8 and 20 members, so 200 venues of each kind.

## What was mended
| Lie | Cause | Fix |
|---|---|---|
| A routed block replays the real routers behind its own, and gains 15 to 30 ms | 0.3.0 had [taken out](../open-venues.md#the-check-of-ip-ids-is-gone) the check of IP ids, because it failed routers whose errors have a TTL of 255 | The check is back, in `survey/serials.rs`. A hop whose id is out of series fails only if the real router's own error, from a closed port, is in series. No host can play that error, so a liar can no longer pass by its choice of TTL, and other makes are left alone |
| A member floods the hop before its router, and is credited a beacon that the sender's way does not pass | Silence was taken for a flood on the way to the beacon | [The two ways are compared](../silence.md) |
| A member silences the anchor that a sender has traced, to get a farther beacon back | A lost anchor was forgotten | It still caps the beacon |

| Rehearsed venues in which a liar gains | Before | With the mends to traces | With the check of ids too |
|---|---|---|---|
| Open | 15 | 15 | 5 |
| Pinned, with no gateways | 9 | 8 | 8 |

The check costs each surveyed hop one echo, and a Linux router three more and an error. Half of the rehearsed open venues started within 75 s, as before.

## What is left
| Lie | Why it stays |
|---|---|
| Sitting behind a slow router and loading one's own, for 1 to 4 ms. Most of the rehearsed gains that are left look like this | I weighed having each sender measure the rise on its own way. But for a sender in the same site the hop before is its own router, and a long uplink of its own then looks the same. Every sender in a remote site would make its city late |
| Playing routers from a routed prefix, or behind a router that forwards broadcasts, in an open venue. Replaying a router that is not Linux | The liar then draws the very replies that an honest site would. Only a listed gateway tells them apart |
| Choosing a port, in an open venue | Only listed senders race their ports. Giving that to the survey is a new feature |
| Moving an address along its subnet's own way, in a listed venue too | [No probe can show it](../../docs/threat-model.md#what-still-pays) |
| A sudden queue or a shorter route, until it is seen. A queue above the last link, or behind a false fact | They are bounded by the routers' budget of probes, or look like a longer link |

I did not look into a joiner's choice of panel, nor run 4,000 nodes again.

## Tests
`a_routed_block_gains_nothing_by_replaying_the_real_routers_behind_its_own` in the rehearsal, which had allowed that gain in an open venue, and `track::tests::silence`.
Three lies that still pay are expected failures in tests/attacks/open_bugs.rs, and `a_hidden_address_still_pays` holds the fourth.

## The check of ids broke honest routers again
As first restored, it ignored the id of any reply whose TTL began above 64. So a router that reports expiries with a TTL of 255, and closed ports with 64, was taken for forged, and the members behind it earned no credit.
The script that had first shown that fault found it, on the last run of all scripts. An expiry's id now counts whatever its TTL, since a host cannot guess it either way. `routers_that_report_expiries_with_a_ttl_of_255_are_not_taken_for_forged` shows it.
