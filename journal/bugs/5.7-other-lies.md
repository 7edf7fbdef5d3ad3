# 5.7: other lies pay (open)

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

## The gains on real routers, traced
Seeds 7019 and 7007 were run again on real routers, with 16 fresh venues (seeds 8101 to 8108), and 400 were rehearsed (seeds 7001 to 7100, open and pinned).

| Seen | Cause | Outcome |
|---|---|---|
| 7019: one far city is up to 43 ms early | A false border | [Fixed](10.6-far-router-is-taken-for-the-border.md) |
| Rehearsed 7055: 10.6 ms | A beacon through the other provider stood in, and the liar slowed its gateway | [Fixed](10.7-late-error-lifts-the-cap.md#the-same-mistake-elsewhere) in a venue of up to 32 |
| Rehearsed 7057: 15.3 ms, on one build's dice | A sender surveyed alone. The broadcast address of a rented address's LAN took a branch with a hop more, so it seemed to pass the last router | Fixed: such a probe is followed one hop on. `a_rented_address_is_found_in_its_lan_behind_branches_of_unequal_length` holds it |
| Rehearsed 7014 and 7022: 4.1 and 2.3 ms | The sender's trace met a slow spine, which the panel had not | Partly fixed. A prompt spine on the orders' own flow now caps the credit. The senders that paid went from 3 to 1 in 7014, and from 2 to none in 7022 (to 1 when pinned). `track::tests::slowness` holds it |
| 7007: an honest member is 1 ms early | The trace took the slower of two cables, and its router was then pinged over that cable. A slow gateway did not cap it | Open. It read 1,047 us early before and after, so the orders' flow does not cap it |
| Rehearsed 7013 and 7074: 1.1 and 1.4 ms | Three slow routers in a row, and a slow router where rises are common | Open. [No probe can tell](../slow-routers.md#nothing-tells-it-from-a-long-link) |
| 8106 with 20 members: 11.6 ms | A routed block | Open, as below |
| 8105 with 8 members: an honest member is 27 ms early | The sender's margin for its own 28 ms uplink. The judge allows for that only if most peers are credited, and a flood had left one | The judge's doing. It allows nothing for a border's uplink either, so its count of gains is too high |
| 8105 with 20 members: 24 ms | One sender's margin, which matches its border's uplink. Liars read with the honest members outside that site, and the sender's two neighbours are late and are told `uplink` | As designed, and the judge counts it. 8104 looks the same |

These are the judge's figures on real routers with `--busy`, in one run on each side. The machine was overloaded, the second time more so, and the wires were behind on up to 39% of frames, which can hide a gain.
The later build lacked only the two last mends to `track/course.rs`.

| Venue, 20 members | A liar gains, before and after (ms) | An honest member is early (ms) |
|---|---|---|
| 7019 | 33.5 and 0.0 | 43.1 and 0.0 |
| 8101 | 13.8 and 1.4 | 12.8 and 0.8 |
| 8102 | 8.5 and 0.9 | 8.3 and 0.6 |
| 8104 | 5.7 and 14.2 | 23.5 and 17.2 |
| 8105 | 24.4 and 24.3 | 24.3 and 24.2 |
| 8107 | 18.5 and 2.5 | 16.8 and 2.2 |

In the eight venues of 8 members no liar gained on either side. What is left in 8101, 8102 and 8107 was not traced.

Capping a traced anchor by any beacon at its depth was tried first. It mended neither spine, and made a route that lengthens late for over 15 s.

Four venues of 20 had seemed to get worse with those mends. They were run on real routers with `--busy`, once before and once after the instant came to be named for the copies that leave first. The judge changed with that.

| Venue | A liar gains (ms) | An honest member is early (ms) | What the first run showed |
|---|---|---|---|
| 8104 | 14.3 and 0.0 | 17.4 and 0.0 | One sender served all its far peers that much sooner, liars or not, with credits under half their round trips. That is its margin |
| 9204 | 0.1 and 0.0 | 10.1 and 0.0 | The same for two senders |
| 9215 | 1.1 and 0.5 | 2.8 and 0.0 | Three senders served several peers about 1.4 ms sooner, which was probably a margin too |
| 9212 | 0.6 and 0.0 | 0.5 and 0.0 | Not traced |

Honest members were over 50 ms late in the second run of each, so none counts as fair. With 8 members nobody gained or was early in the first run.

## Where liars gain in listed venues
The published run had a gain in 6 of 64 listed venues on real routers, of up to 72 ms. Its 32 venues of 8 members were run again with the code from before these mends, and a liar gained in one, by 1.7 ms. Honest members were early in that one and two more.
The rehearsal showed the same three faults, within 0.2 ms. It showed no gain in the 32 venues of 20 members, and on real routers those did not start on an overloaded machine. So five of the six gains, and the 72 ms, were not seen again.
The wires had been behind in 17 of that run's 21 unfair venues, which is their likely cause.

In 528 rehearsed listed venues (seeds 3001-3032 and 9001-9100), the gains and early reads that I traced had these causes.

| Cause | Size | Now |
|---|---|---|
| A flood hides the nearer of a sender's two ways out, so the longer one passes for a queue | 2 to 14 ms | Open. Trying the silent ways 1,000 times more ended it in the rehearsal. On real routers that build left honest members 20 and 26 ms late in two flooded venues, probably by taking the errors that traces need, so it was not kept |
| A transit customer's way enters a silent border from inside, and is credited its long haul | 17 to 26 ms | Mended for honest members, whose own answers now cap them behind a mute gateway. On real routers an early read of 17.2 ms ended. A liar in that seat kept the gain, until [the link lost its credit](#the-tenant-of-a-silent-border) |
| A flooded hop is met on the slower of two cables, or the router behind it is flooded | Up to 1.8 ms | [Mended](../unequal-cables.md), unless neither of the two has errors to spare. Searching for rivals three times as long ended the gain in one venue within a minute, and not in three others. It was in the same build, and was not kept |
| The hop past a sender's exit is slow, and the review has not listed that | 1 to 4 ms | Open. It looks just like a standing queue |

I also tried capping a border by any lower site at the same distance. It did not mend the silent border, and made honest members up to 12 ms late in three venues.
Searching for rivals wherever a gateway makes no errors ended no gain. Neither was kept.

## The tenant of a silent border
A sender meets a last hop, and then silence. The border may lie past its long haul, with a prompt member, or right behind that hop, with a member that answers everything late. Both draw the same replies, so they must get the same credit.
A last link of over 1 ms now earns none if the site has no anchor and its gateway has never answered. The site is told `silent`, and either an anchor or a gateway that answers pings mends that.

In rehearsed seed 3031 the tenant's lead went from 17.2 ms to none. The cost was measured on 120 rehearsed listed venues (seeds 9001 to 9060), counting members behind silent routers too. Those with an honest member over 5 ms late went from 9 to 12, and such members from 20 to 29.
A tenant of a border that does answer can still slow it by load, as with any fact that is wrong for one sender.

## A moved address: each sender going by its own evidence
Three forms of a moved address pay because no sender gets a proof and too few auditors agree. So I let each sender withhold the credit on its own ballot, with no majority. Gains are simulated among 20 members, and lateness is over the same 120 rehearsed venues.

| A sender withholds on | Up its way | Next door | Past a mute hop | Venues with an honest member over 5 ms late |
|---|---|---|---|---|
| A proof or a majority, as now | 14.7 ms | 14.7 ms | 74.6 ms | 9 |
| Its own ballot, if only one of the two ways draws errors at some depth | 14.7 | 14.7 | 74.6 | 19 |
| Any ballot of its own | 14.7 | 14.7 | 74.2 | 25 |

Neither ended a gain, and both made honest members up to 74 ms late or more, since ECMP and floods part honest ways. Both were undone.
The first form cannot be mended at all. The liar's router is on the way to its subnet, so it can pass every probe on to a host that really is there, and pass the reply back. A sender then sees exactly the packets of an honest member at that host, and must credit both alike.

## A new queue beside a publisher
Let a queue begin just after a check has passed the link. Until the next check is overdue, the sender sees what it would see with no queue, so it does the same in both cases. Copies that cross the link meanwhile are delayed, and its neighbours' are not.
So either the neighbours gain, or they are always held back by at least the gap between two checks. That gap is 40 ms, and could not be under 10 ms even if one sender took a router's whole budget of 100 probes a second.
Holding back every honest neighbour by that much on every order would give everyone else a lasting head start, to save one that lasts a fraction of a second.

## Racing the ports of surveyed peers
A sender that found a surveyed peer's own flow on a slow branch had the listed estimator race its source ports. It then timed the new port's flow afresh, since the peer judges the race and could pick a way that misses the anchor.
For the same reason a peer could change its port only four times. These are simulated venues of 40 `internet` nodes under `pick-port`, one run each.

| Seed | Best colluder's gain, before and after (us) | Harm to the worst-off honest peer (us) |
|---|---|---|
| 1 | 407 and 43 | 21 and 1,391 |
| 2 | 531 and 730 | 546 and 1,040 |
| 3 | 1,120 and 1,094 | 426 and 648 |

It met the target of 50 us only on the seed that the test uses, and harm rose on all three, so it was not kept. I did not trace the other two seeds. It could not help a member with no blind address, whose flow is not timed,
nor with a branch past the anchor, which no probe of the sender's shows. Racing those too would let a liar choose among 256 flows that nothing checks.

## What is left
| Lie | Why it stays |
|---|---|
| Sitting behind a slow router and loading one's own, for 1 to 4 ms. Most of the rehearsed gains that are left look like this | I weighed having each sender measure the rise on its own way. But for a sender in the same site the hop before is its own router, and a long uplink of its own then looks the same. Every sender in a remote site would make its city late |
| Playing routers from a routed prefix, or behind a router that forwards broadcasts, in an open venue. Replaying a router that is not Linux | The liar then draws the very replies that an honest site would. Only a listed gateway tells them apart |
| Choosing a port, in an open venue | Only listed senders race their ports. Giving that to the survey [was tried](#racing-the-ports-of-surveyed-peers), and did not end the gain. Crediting the whole of a slow branch instead would pay a liar whose port is quick on the way out and slow on the way back |
| Moving an address along its subnet's own way, in a listed venue too | [No probe can show it](../../docs/known-issues.md#a-member-can-read-early) |
| A sudden queue or a shorter route, until it is seen. A queue above the last link, or behind a false fact | They are bounded by the routers' budget of probes, or look like a longer link |

I did not look into a joiner's choice of panel, nor run 4,000 nodes again.

## Tests
`a_routed_block_gains_nothing_by_replaying_the_real_routers_behind_its_own` in the rehearsal, which had allowed that gain in an open venue, and `track::tests::silence`.
Four lies that still pay are expected failures in tests/attacks/open_bugs.rs, and `a_hidden_address_still_pays` holds the fifth. The slower cable and the flooded way out are expected failures in the rehearsal, where
`a_member_of_a_silent_border_is_credited_no_more_than_its_own_answer` and `a_tenant_of_a_silent_border_gains_nothing_by_answering_late` show the listed mends.

## The check of ids broke honest routers again
As first restored, it ignored the id of any reply whose TTL began above 64. So a router that reports expiries with a TTL of 255, and closed ports with 64, was taken for forged, and the members behind it earned no credit.
The script that had first shown that fault found it, on the last run of all scripts. An expiry's id now counts whatever its TTL, since a host cannot guess it either way. `routers_that_report_expiries_with_a_ttl_of_255_are_not_taken_for_forged` shows it.

## State
| Part | |
|---|---|
| The lies under "What was mended", and the tenant of a silent border | **Fixed** |
| Playing routers from a routed block, or behind a router that forwards broadcasts | **No fix is possible** without a listed gateway. A customer with a block may really run routers, and every probe for the block reaches its machine. So it can run a copy of an honest site's routers, delay them, and give every reply that the honest site would |
| Replaying a router that is not Linux | **No fix is possible**, as for [10.7](10.7-late-error-lifts-the-cap.md#state) |
| A slow router or spine, with a gateway slowed to match; a queue above the last link; a false fact | **No fix is possible.** Each adds one constant to every reply from that hop on, and so does a longer link. `a_remote_site_and_one_behind_slow_routers_draw_the_same_replies` builds both networks. [Five rules were tried](../slow-routers.md#the-options), and each pays the liar or makes its honest twin late |
| An address that has moved along its subnet's own route | **No fix is possible.** The liar passes each probe on to a host at the listed place, as shown above |
| An address that has moved next door, or past a mute hop | **A real attempt failed.** Two rules ended no gain, and doubled the venues with a late member |
| The minutes until a move is found | **No fix is possible** within the routers' budget, as for [5.1](5.1-lying-pays.md#state) |
| Choosing a port in an open venue, and the slower cable of seed 7007 | **Real attempts failed.** Racing the ports met the target on one seed of three, and raised the harm on all. Capping by the orders' own flow left the cable's 1,047 us as they were |
| A flood that hides the nearer of two ways out, or a quicker cable | **Real attempts failed.** Pressing on left honest members 20 and 26 ms late. [88.1](88.1-flood-hides-a-quicker-branch.md) has a further one |
| A pulsed or sudden queue beside a publisher that has no posts or lenders | **No fix is possible**, as [that decision](../pulses.md) shows. The publisher says `degraded` once a few checks have met it |
