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

## Round five: the mends of 1e22908

Figures are simulated, from `evencast sim attacks --estimator anchor --seconds 10 --attack <row>:lie=30ms`, on 100 `clean` nodes with nothing vouched for unless said.

### The holes of round four

On two seeds, with `--vouch none` and `--vouch remote`, no form of `rush-panel` or `silence-town` won its lie. What is left of them:

- `SilenceVictimsWay` and `SilenceVictimsTown` do 25 to 26 ms of harm. With `--vouch remote`, `silence-town:form=0` and `1` do 2.6 ms of harm and gain 97 and 71 us. `DecoyNeighbour` has a pair of 0.4 ms.
- At 500 nodes (one seed), `silence-town:form=0` and `1` keep the venue from starting: after 600 s it refuses nearly every order.
- At 500 nodes, `rush-panel:form=0`, `4` and `5` show gains of 5 to 6 ms, but every colluder is behind the median. In the honest twin of form 4, the 75 colluders that had shopped for one panel had no credit from most senders after 600 s. Nor had honest members, in 1,968 pairs, late by up to 146 ms. With ordinary seats there is no such pair. A twin run cannot see this harm, since the seats cause it.

### What paid

The worst of three seeds. A trick that copies a real route wins that route's length, whatever `lie` says.

| Trick | Row | Won | Why |
|---|---|---|---|
| `VetoEveryGate` | `rush-panel:form=9` | A cold start of 300 to 328 s for 35, and 0.46 ms of harm. At 260 and 500 nodes, no start in 600 s | A gate must pass a test on the way of every backer. One backer that lists the member's last router before the gate fails it, and the panel finds nothing. So one voter can make every sender survey alone, with no flood. |
| `ExitNextDoor` | `rush-panel:form=10` | 47 ms, and 144 ms from one sender; 34 ms at 500 nodes; 84 ms at 12 | A lone surveyor knows its exit by two addresses. A host behind its own router forges both, and then a real route to the far end of the world. The veto brings the lone survey about. |
| `ExitBehindSilence` | `silence-town:form=5` | 47 ms, and 143 ms from one sender | The same from anywhere behind the sender's gate. The third hop is drained on both ways, and silence matches silence. |
| `BorrowedExit` | `rush-panel:form=11`, `--nodes 300 --seed 3` | 6.2 ms, and the whole lie from some senders; nothing on seeds 1 and 2 | An exit that has been checked is remembered without its depth, so its address passes when forged behind another last router in the city. |
| `DecoyBehindSilence` | `silence-town:form=4` | 46 ms, and 143 ms for a pair; 33 ms at 500 nodes | A neighbour's way is taken if every third hop agrees. A drained hop in the liar's town agrees with a drained hop at the head of the decoy's. |
| `PackedPanel` | `rush-panel:form=12`, `--nodes 260 --seed 871` | The whole lie, from every sender | Once all have spoken, 13 of 32 ways make a gate, and honest members then vote for it. A drained town leaves only the colluders' ways. Such a panel exists on 14 of 300 seeds at 4,000 nodes, and on 1 of 1,200 at 260, from which this seed was picked. |
| `SilenceTransit`, `SilenceOtherTowns` | `silence-town:form=7`, `8` | 140 and 78 ms of harm; gains of 34 and 22 ms; on five runs of six some senders never start | Any drained backbone router can cut the traces that cross it. With enough members late the median moves, so silence does pay. |
| `NothingBefore` | `silence-town:form=6`, `--vouch all --seed 3` | The whole lie for two pairs; the colluders lose on average | A lone survey named the liar's last router as the deepest proven one. Such a finding has no parent, so no cap on its link. |
| `VetoEveryGate` and the drains, as a side effect | | A member up to 145 ms late for one sender, for good | Some lone surveys call a member on another continent "in this town", and that is never tried again. The likely cause is that scouts go unanswered once lone surveys have used up the sender's budget at its own routers. |

`ExitNextDoor`, `ExitBehindSilence` and `DecoyBehindSilence` win as much with `--vouch remote`, and on one seed of `internet`. The tests wait 300 s for a start where the command waits 600 s, so they list smaller figures for the tricks that slow it.

### After the first survey

With `:start=0s --seconds 7400 --rate 1 --nodes 60`, which takes in one whole hour of reviews, `silence-town` forms 0, 1, 3, 4 and 7 and `rush-panel:form=10` won nothing. False ways are sent only when a peer comes up, so the veto was not tried on a review. Forms 5 and 7, started late, won nothing from a busiest sender that came back with an empty disk.

At 12 nodes a review is a lone survey, and replaces what was known. There `rush-panel:form=10:start=0s` won 144 ms from one sender, and `silence-town:form=3:start=0s` did 8.7 ms of harm over the two hours.

### Wrong guesses

- One drained transit router (`SilenceOneHub`, `silence-town:form=9`) does no harm: enough voters come by other ways.
- `NothingBefore` was built to leave a last router with no parent. The cut falls back before the silence instead, and the liar is late.
- `BorrowedExit` first vetoed every gate, to be sure that senders had an exit in mind. That stopped the venue before anyone could gain.

Read and not run: a panel member passes on what it found alone as its vote, which skips the check that an anchor far upstream holds for all senders.

The search over the catalogue as it was before this work (`--search 128 --nodes 60 --seconds 8`, seeds 4 and 5) found no gain, and harm only from silence: up to 35 ms from a victim's drained town.

The lesson is that of round one. The lone survey is the weakest judge, and anyone who can split a panel gets to choose it.

### What was done about round five

| Trick | Mend |
|---|---|
| `VetoEveryGate` | A backer that met something else first is left out of the count, and has no veto |
| `ExitNextDoor`, `ExitBehindSilence`, `BorrowedExit` | No lone survey for a gate where there is a panel. Elsewhere an exit has a depth and no silent hop, and the blind addresses must leave town. `ExitFromABlock` was added, and still wins 84 ms at 12 nodes |
| `DecoyBehindSilence` | Silence matches nothing, and a silent hop in the voter's own town cuts its way |
| `PackedPanel` | Short of a quorum, those who agree must outnumber those who saw nothing. Votes always need a quorum |
| `NothingBefore` | An anchor at the cut, or after a silence, gets a parent and so a cap |
| `SilenceTransit`, `SilenceOtherTowns` | None. The venue refuses orders before the median can move far |

[gates.md](gates.md#when-the-panel-cannot-see) has what that cost. Nobody independent has attacked these mends, and each earlier round found holes in the one before.

## Round six: the estimator without gates, fbe9c7e

[Gates went](anchors.md), and the threat model now gives a colluder one routed /24 and a second address. The catalogue's forms for those seats all held. Reading the
survey showed why: in the model a routed /24 had other subnets of its /22 behind the same router, and their broadcast addresses gave the cut away. No form had a
seat with nothing blind. Nor did forged links swallow their own broadcast address, as real ones do. So the catalogue was weaker than the threat model.

Figures are simulated, from `evencast sim attacks --estimator anchor --seconds 10 --warm-up-limit 300 --attack <row>:lie=30ms`, on one seed of `clean` with nothing
vouched for. The whole lie is 15 ms. Venues of 20 make every check, and venues of 100 sample some.

| Trick | Row | Gain at 100, and at 20 | The assumption that it broke |
|---|---|---|---|
| `FriendsRouterNext`, `RentedRouterNext` | `second-site:form=0`, `1` | Whole, whole | A probe that meets the target's next hop is on a longer ECMP branch. The liar names that hop itself |
| `FriendBehindSilence` | `second-site:form=2` | Whole, whole | A silent hop matches anything |
| `FriendUnsampled` | `second-site:form=3` | Whole, 0.1 ms | Comparing every fourth hop is enough, since a lie must fool most voters. Two ways may differ in one hop, and three voters in four with the colluders make a quorum |
| `TenantPlaysChain` | `second-site:form=4` | Whole, whole | A hop whose address is a real router's is as far away as its replies say |
| `WideSubnet` | `mid-gateway:form=0` | Whole, none | The address next to a router's is the other end of a /31 link. It is any LAN's, if the gateway is at .100 |
| `BlockBesideGateway` | `mid-gateway:form=1` | Whole, whole | The same, even where the survey had found the LAN |
| `ForwardedTwice` | `mid-gateway:form=2` | Whole, whole | A subnet has a blind address where a survey looks |
| `FloatingAddress` | `far-address:form=2` | A lead of 12 ms, and 9 ms | Every address up to a subnet's broadcast is in that subnet. A vote on a far honest member covered the liar, and nobody probed it |
| `QueueBesidePublisher` | `queue-at-sender:form=0` | 15 ms on that publisher's orders | A sender's first link is as long both ways. The liar's own copies do not cross it |
| `PulsesBesidePublisher`, `PulsesBehindSilence` | `queue-at-sender:form=1`, `2` | Harm of 1.0 and 3.5 ms, and the second gains 1.2 ms | The sender's second hop will say when there is a queue |
| `BorrowedExit` | `one-block-town:form=7` | A pair of 16 ms, whole | A chain of links is as real as its start, which was borrowed |

One thing made each of the first seven worth the whole lie. Once a panel has taken a forged address for blind, every sender believes whatever expires a probe for it.

On real Linux routers (`evencast routers run --seed 2,5,6 --members 8 --facts none --trick routed-block+<move>`), `second-site`, `friends-router`, `near-routers` and
`beside-gateway` each won the whole lie on two seeds of three.

### The mends, attacked again

A rule came in that credits an unlisted member only at an anchor which a listed one shares. It stopped every routed block that was then in the catalogue, and fell
within minutes to `BorrowedWitness` (`second-site:form=5`): 74 ms with `--vouch all`. The liar answers each sender's trace in the name of a far listed member's anchor,
with that anchor's true delay. It is the same assumption again, that a trace to the blind address cannot be forged.

That rule gave way to a plainer one: a venue of over 32 that lists five sixths of its members credits no other. The last attack was on 18cdac4, with `--seconds 7`.

| Forms | 100 nodes | 20 nodes | 100, `--vouch all` |
|---|---|---|---|
| `RentedRouterNext`, `BorrowedExit` | Hold | Hold | Barred, 10 ms behind |
| `FriendsRouterNext`, `FriendBehindSilence`, `FriendUnsampled`, `BlockBesideGateway` | **Whole lie** | Hold | Barred |
| `WideSubnet` | **Whole lie** | Holds | Holds |
| `TenantPlaysChain` | **Whole lie** | **Whole lie** | Barred |
| `BorrowedWitness` | **75 ms** | **Whole lie** | Barred |
| `ForwardedTwice` | **Whole lie** | **Whole lie** | **Whole lie** |
| `FloatingAddress` | Holds | A pair of 0.8 ms | **Gains 11 ms**, to a lead of 58 us |
| `TwoFacedWays` from one /24 | **Gains 8.9 ms**, to a lead of 130 us | Holds | Barred |
| `QueueBesidePublisher` | 50 us | 22 us | 49 us |
| The two pulses | **15 ms of harm** | **13 ms** | **15 ms** |

So the checks that a small venue makes in full stop most of these, and a large venue samples them and falls. That is the first thing to mend: a lie needs a long link
near the end of its path, so only such surveys need be thorough. The pulses' harm is the price of the mend for the steady queue. A queue's direction cannot be measured, so the
sender's neighbours are served late.

On real routers with 8 members, seven such tricks on three seeds each gained at most 83 us. Linux numbers its ICMP from a secret counter, which exposes a replayed router;
the model's routers do not, and nor do some real makes. `own-router` won 15 and 30 ms there on two seeds of three. In the simulator its old forms had stopped paying, which
was no victory: `LinksFromASecondBlock` was added and wins the whole lie at every size.

The search (`--search 128 --nodes 60 --seed 3 --seconds 8`, without the tactics known to pay, shortly before that commit) found one more: `false-icmp:start=1s:form=1` does
1.4 ms of harm, since two early answers through the private line cap an anchor that honest members share. And two of 64 twin runs at 500 `internet` and `routed` nodes found
a panic in the tracker, which used an anchor after a sample had released it.

### Which forms left `all`

No form of release 0.1.0 is gone. Twelve moved to `own-router`, and each does use two or more routed prefixes. But in nine the part that was new needs none: a seat, a
flood, a false hop count or false votes. `one-block-town` now plays those nine from one /24, inside `all`. `jam-router` has only new forms. `mute-router` repeats floods
that stay in `all`, with no leak. A flooded router of the model answers 1% of probes, and a test holds it to that. A real one answered 13.9%, 2.1% and 0.3% of 3,000 probes
under 10, 50 and 200 forged packets a second for each prober.

### Wrong guesses

- `HurryPastSilence` floods its own town and answers voters by the private line, so that a router in another city passes for close. It gained 14 us, and only did harm.
- `TownInOneBlock` looked like the test of the same-path check. With that check switched off it still won nothing, for the reason at the top.
- With `pinned_only`, a routed block shows a gain of 25 to 40 ms. It is 10 ms behind the median even so, and lives on repair, as in round three.

Read and not run: the check on Linux's serial numbers gives up if two of the real router's are over 8,192 apart, which forged pings could bring about.
