# A credit needs evidence

A beacon answers its pings wherever a member's way has gone. Twice the tracker was taught to look for signs that the two ways had parted, and twice a tester found a parting that left no sign:
[10.7](bugs/10.7-late-error-lifts-the-cap.md), then [18.4](bugs/18.4-silent-hop-lets-a-host-play-the-beacon.md) and [18.5](bugs/18.5-filter-before-the-beacon-hides-a-shorter-way.md). The burden now lies the other way.

## The rule
| Member | It is credited as far as |
|---|---|
| With no blind address | The deepest hop on its orders' own flow that a probe for the beacon has met too, and that no host can have played. That is so if its IP id is in the router's series. Where ids make no series, it is so if every hop before it was met too |
| With a blind address | Its anchor, as before, while the last router answers. After three traces in a row that show neither the anchor nor the last router, the deepest hop that answered |

A hop is never believed for being as far as another. A member can make its last router as far as it likes, with a queue. Nor is a hop believed because the last router used to be mute, since a member can flood that router for just as long as the survey lasts.
`track/ladder.rs` holds the rule for one comparison, and `track/course.rs` says when a credit moves.

Echoes cost a router no errors, and Linux numbers them in the same series. So one expiring probe and one ping show a whole way, if the beacon itself answers both. That glance was only a prompt, which a host could make look right. It is now evidence.

## What it costs
- A member whose way has left its beacon is no longer credited the first strange hop. In the testers' network it is 5 ms late where it was on time, and the sender says `degraded`.
- Whoever floods the far routers on the way to a member with no blind address, or with a last router that answers nothing, makes it late while the flood lasts. That silence is just what a shorter way to a mute router shows.
- These are 200 rehearsed open venues (seeds 7001 to 7100, simulated), judged by 90 s at the latest. With other dice the first row was 500 and 484.

| Design | Members that some sender serves late |
|---|---|
| Before | 511 |
| The rule, with no credit until a way is shown | 587. Comparisons waited for the surveys |
| A first comparison does not wait | 546 |
| A probe across the beacon's link shows its address on the sender's side | 538 |
| A first glance does not wait for the beacon's turn, which one test needed | 549 |

The network model's routers have no IP ids. There, ten senders in a hundred did not say `fair` within five minutes, until a mute router within three hops of the sender was passed over.

As first landed, the rule failed two attack tests. No lie had paid. In the honest twin of each run a member had lost its whole credit, for one of two reasons. The sender's other probes had left its own second hop
no errors, so a reply from there was missing on one way. Or the beacon was that second hop, which shows the sender another address. Silence on either way is now passed over that near, and the sender's own way out is a witness.

## What is left, and why
| Form | Why no probe shows it |
|---|---|
| A far router has one counter for all its IP ids | The host pings that router, learns the counter, and forges the very bytes that the router would send, at the time that it would. The sender's replies are then the same in both worlds |
| Ids make no series, and the member's last router is on the beacon's way, or within three hops of the sender while that depth is mute | Every true hop matches, and the host copies the rest, which hold no secret |

The only safe rule for those would be to credit nothing behind any router that is not Linux. Listing the site ends both.
