# A survey that fits Linux's limit on errors

Figures are "rehearsed" (the shapes of the [real routers](real-routers.md), worked out on paper in virtual time) unless they are said to be real.
A run is seeds 1-32, at 8 and 20 members, with no facts and with the true ones: 128 venues.

## The problem
The first estimator without gates was exact on the model, and fair in 58 of those 128. Half the venues took 70 s or more to start, and many never did.
A Linux router gives one prober one error a second, so a start in 90 s has about 96 for each router. A member's trace showed where they went:

- Every blind candidate that fell silent was followed back, hop by hop, to where it last expired. Unused space ends at a city's border, so each of
  up to 25 candidates cost an error at the core router before it.
- The check that a hop's address lies in no host's LAN did the same for 15 more.
- Probes to a hop that was not known yet could not be paced. They emptied the bucket, the silence sent the walk further back, and that emptied the next.

Five surveys ran at once, and all five reached their limit of 38 s together, with nothing.

## Options
| Option | Fair, of the 64 venues with no facts | |
|---|---|---|
| **Subnets nest: one dead end rules out every wider subnet at that depth** | 21 | Kept. Each wider candidate then costs one probe |
| And a limit of 100 s | 29 | Kept, at 120 s. `evencast probe` keeps 38 s |
| Drop the chain of /30 links, and always search the hop's LAN | 12 | Lost. The search is what costs most, and one silent router defeats it |
| Use the sampled survey of large venues | 10 | Lost, for the same reason |
| Share one bucket among hops that are as deep and as far | 25, against 26 without | Lost. The drops came from unknown hops, not from aliases |
| 3, 8 or 19 surveys at once, for 5 | The same within 2 | No gain. The routers set the pace |
| **End the chain at the first hop that a probe to an outside address also meets** | 27 | Kept. A silent or private hop near the sender no longer breaks it |

None of the losers was committed. The count hides most of the gain, since a venue is unfair if one pair is: venues that never started fell from 22 to 9,
and to none once a small venue could start degraded at 75 s. One flooded border hides every member of a city, and must not stop the venue.

After a dead end, masks wider than /22 are no longer tried. They cost six errors at the core for each city, and catch only a liar that plays a whole real
city from a LAN on a backbone router. That liar could take a routed block, which has no blind address at any width.

## Replayed routers, and the IP id
A liar with one routed /24 can replay real routers that lie behind its own. Every check of paths passes, since they are real, and it won its whole 15 ms in
2 of 32 seeds. But Linux numbers all the ICMP that one address sends to another from one counter, which is keyed by a secret. So a survey pings the hop, draws
its error, and pings again. A true error's id falls between the other two, and a liar can only guess. This held on real routers.

It is used only to refute. Believing a matching id would let it overrule a neighbour's subnet and skip most candidates, which is tempting. But some makes keep one
counter for everyone, which a liar can read. So on routers of other makes the replay still pays, as it does in the simulator, whose routers number nothing.

## What real routers showed, and the rehearsal had missed
| Guess | What happened | Fix |
|---|---|---|
| Every error costs one token | "No route" costs two, and one even when nothing is sent. Probes at one a second then starved their own controls for ever | Count two, and wait after a control that fails |
| Two witnessed silences are independent | Both can fall just before a new token, if the pace is nearly the refill's | The pace drifts by more than a control's delay |
| A quote says where a probe ended | A host writes it. A neighbour could end a victim's way at any hop | It is only a hint where to look |
| A stop at the first hop is a neighbour's subnet | Behind a flooded first hop every stop looks so. Four such voters made a quorum for a forged gateway: 15 ms | Not if that hop is silent, or the subnet is pinned |
| A hop as far away is an ECMP twin | A friend's router next door is as far. It paid 15 ms, and again when I allowed it inside the sender's own town | Only where /30 links vouch for what follows |
| A slow hop is capped by its gateway | A gateway in mid-subnet is never found: 2.9 ms | An expiry at the last router caps it |

A shortcut that I did not build: when the hop before is flooded, ping the other end of the last router's link. A liar floods its own router and forges a hop beside
the gateway of a rented subnet, and that ping then times its queue.
