# Attacking the estimator: what paid, and what was done

## Method

The attacks were written apart from the estimator. Each version of it was read for holes, each hole was built as a trick, and the table was run on 100 simulated nodes (15% colluding, 200 orders/s, 10 s). The estimator was changed, and the change was read and attacked again.

## Round one: 17b57b4 and f7d65a9

The catalogue's plain attacks (slow replies, borrowed hops, false gateways, false votes, false alarms) gained at most 20 us once surveys were paced. These won:

| Trick | Seat | Won | Why |
|---|---|---|---|
| `SilenceMidSurvey` | An ordinary /24 | The whole lie, 49.6 of 50 ms | A surveyor took silence to mean "routed elsewhere". The liar let its forged hop be checked, then drained its router's budget for that surveyor, and the true cut was thrown away. |
| `PastTheFilter` | A /24 whose gateway is .254 | The whole lie, 46.6 ms | Only .255 stopped, which passed for a filter upstream. |
| `SilenceVictimsRouter` | Anywhere | 2.8 ms of harm | A gateway behind a silent router was dropped, with the whole last link. |
| `VictimsRouterHop`, `RentedHop` | Ordinary, on `internet` | 54 and 175 ms for one sender | The liar split its panel, so every sender surveyed alone, and one in 85 was fooled. |
| `TwoBlocks` | Two routed prefixes | The whole lie, 50.1 ms | Nothing is blind, and a trace to the forged hop takes the same path. |
| `SteadyQueue`, `SlowRouter` | Its own router | The whole lie, 50.0 ms | There is no earlier delay to compare with. |

The first four were mended in 44a8e99 and d916ed3. The lesson that they share: a check that is sound for one honest try is not sound when the liar can pick the moment, or can make many surveyors try.

Two guesses from reading were wrong. On real routers the .254 trick did not fool `evencast probe`, although it fooled panels in the simulator. And a forged reply on the shorter of two ECMP branches (`SplitPanel`), which looked like a way to make the liar's own address its beacon, gained nothing on average; by the time that it was built, a check against it may already have been in.

## The two that no probe can settle

A routed block with a second prefix is, packet for packet, an honest site behind one more router. A queue held since before the first survey is, packet for packet, a longer link. The options:

| Option | Liar's gain | Cost to the honest |
|---|---|---|
| Believe it | The whole lie | None |
| Cap the last link at 3.5 ms | 3.35 ms; but the whole lie for a chain of forged hops with the long link first (`LongLinkFirst`, built for the purpose: 15.1 of 15 ms) | None in either profile, whose longest last links are 3 ms |
| Credit no last link | See docs/threat-model.md | The tenth of last hops that are remote are late by their link |
| Credit only pinned prefixes | Nothing for a routed block | The venue must vouch for every subnet |

The cap is the default, and the other two are rules that a venue can set. So by default `routed-block` stays in the table, failing.

Not built: all of a panel's paths to a forged city come through the liar's one real router, while a real city is reached by several trunks. Capping what lies past the first router that all the paths share would stop `LongLinkFirst` without pins. It needs votes that carry whole paths, and it would make an honest city with one trunk late.

## Round two: d916ed3

Seats were then chosen against the new code: a router with no honest member behind it, a /22 whose gateway is at the top, and lies just under the cap. All of those won the cap, 3.35 ms. Running each form alone on 40 nodes found what the 100-node table had missed: a sender in the liar's own subnet, surveying alone, believed the first hop without a check and credited 146 ms. A search of 120 combinations on 60 nodes found that again, and one more: a sender whose own router is drained credited a colluder 2.4 ms too much.

## Round three: 8ca5c5f and b38a04b

The on-link hop and the top gateways were closed. Two of the mends opened something else, which is why the tests list the holes that are known and fail when one closes or opens:

- Pinning a subnet, meant to stop routed blocks, let `ForwardedBroadcast` win 3.3 ms that it could not win unpinned: a pinned survey trusted its cut before it had tried the gateway at the top.
- The search's best attack no longer paid, but did 4.7 ms of harm. Behind a drained router a block was surveyed one address at a time, and senders called themselves fair while an honest member of it still had no credit.

Both were mended in b38a04b. On real routers, the second address on a LAN stopped passing for a link, so that case was joined by a stronger one, with a second routed block, which wins its whole lie.

A figure that misled: with pins, `routed-block` shows a gain of 42 ms. That colluder had no credit in either run. It read 49.7 ms behind the median when honest and 7.5 ms behind when its friends lied, since it lives on repair. Gain alone does not say that anyone is ahead, so the table also has the lead.

## In the core

From reading, and not run before they were mended: empty shards could evict honest bodies from a receiver's shelf; any peer could have whole bodies sent from the publisher's own link; a key did not name its body; and a publisher that backdated its batches got the allowance meant for replay, 32 times the venue's rate. The table showed one more: when the farthest peer's estimate fell, honest orders were refused as overloaded.

## Round four: the gate, f884d0f

Every trick of the earlier rounds held. The new ones came from reading the gate's code. Figures are simulated, from `evencast sim attacks --estimator anchor --seconds 10 --attack <row>:lie=30ms`, on 100 `clean` nodes with nothing vouched for unless said, and are the worse of two seeds. The whole lie is 15 ms.

| Trick | Row | Won | Why |
|---|---|---|---|
| `DecoyNeighbour` | `rush-panel:form=8` | 114 ms on one seed of two, and 45 and 114 ms on `internet`; nothing on two seeds at 500 nodes | A voter takes a neighbour's way after two hops agree. Both can lie past the liar's router, so it plays the hops of a friend in the other half of its /24. |
| `QueueBehindSilence`, `TownBehindSilence` | `silence-town:form=0`, `1` | The whole lie, also at 500 nodes and on `internet` | A silent gate hands its part to the backbone router, which has another address for each trunk. So it counts as gone round, and the next thing that answers is the gate. |
| `SilenceVictimsTown`, `SilenceVictimsWay` | `silence-town:form=3`, `2` | 37 ms for a pair and 8 ms for the coalition; 13.5 ms of harm at 500 nodes | The gate falls back to a router in another city. It was Tokyo for a drained Singapore, and senders whose way does not pass it time it all the same. |
| `FalseParent` | `rush-panel:form=1` | 102 ms of harm; 15.8 ms of gain at 500 nodes, since the median moves | The parent goes to the most votes heard so far, even for a gate, which has none. Colluders of all 32 ranks have voted before the eight or so honest ones that end the vote. |
| `NoParent` | `rush-panel:form=2`, `--vouch all` | The whole lie | The same count. With no parent there is no link to cap. |
| `TwoFacedWays` | `rush-panel:form=0` | 5.0 ms: the whole lie from senders in its city | `next` is counted in the same way and is part of the proof. Voters who heard different ones have no quorum, and a lone survey from the liar's city takes the forged town for the first. |
| `FalseNext`, `NoNeighbour` | `rush-panel:form=3`, `4` | 6.9 ms of harm, and 22.6 ms at 500 nodes; 0.09 ms of gain, and 0.8 ms at 500 | A false `next` makes a far member a neighbour, who gets no credit, or the reverse. |
| `WaysRoundTheTown` | `rush-panel:form=5` | Nothing; the whole lie at 500 nodes; 5.2 ms on `internet` | At 500 nodes honest voters reported silence in a town that nobody had drained. The likely cause is that 75 blocks with one panel and one gate use up that gate's budget for each voter. |
| `SlowBranchTown` | `rush-panel:form=7` | Pairs of 17 to 20 ms on `internet` | A branch that adds over 2 ms hides the real town from a voter. |
| `SplitEveryPanel` | `rush-panel:form=6` | A cold start of 67 s for 24; 319 s for 93 at 500 nodes | Split panels start lone surveys. The withheld and false ways of `false-hints` cost as much at 500 nodes. |
| `TownAtHome` | `routed-block:form=6`, `--nodes 12` | 8.9 ms | Everyone surveys alone. It holds where there are panels. |

A false TTL in the greeting (`ShortGreeting`) and a forged town at the far end of the world (`TownFarAway`) gained under 50 us on `clean`. The search (`--search 128 --nodes 60 --seed 3 --seconds 8`) found the first two families again, and that one colluder's drains let another's slow router pay.

The guess from reading was that a quorum could be captured. The quorums were the sound part. What paid was whatever rode along with one and was settled by counting heads, and every rule that gave silence the benefit of the doubt.

### Picking a panel

The draw reads a member's id and its /24, so picking keys does nothing. A seed drawn after the roster stops founders from picking prefixes. It stops nobody who joins or moves under a seed that is already known, and `venue init` draws one before there is any member, so that is everyone until the keeper runs `venue reseed`. A new seed also leaves standing what the old panels found. Nor does any seed stop the tricks against victims, since among a venue's panels some are friendly by chance.
