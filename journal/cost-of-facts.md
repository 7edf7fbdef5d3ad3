# What the roster's facts cost, in trust and in work

A listed venue stops working out each member's distance at run time, and believes the roster. That moves the whole problem to admission.

## The problem
The review of 0.2.0 ran the open venue's survey on each applicant, eight at a time. On real routers it passed a /24 pinned as a /26, a routed
prefix pinned as a subnet, a landmark on the member's LAN and a long link behind a held queue, which won 5 to 16 ms. It refused a true 3 ms link
when the signer was in the same city. The first trial of listed sites took its anchors from the model, which knew which routers were slow.

## The cost in trust
Probes can refute a fact and can never prove one. Three lies draw exactly the replies that the truth would, and the tests hold that the review
passes them with a question.

| Lie | Why no probe sees it | Who must be honest |
|---|---|---|
| A routed prefix, whose router the applicant plays | Every probe past the real router is answered by the applicant | The provider |
| A length that is too long, with a queue held during the review | A queue and a cable delay a reply alike | The provider |
| A slow anchor, with the gateway loaded by just as much | Nothing behind the anchor answers sooner | The provider, about the link into the anchor |

So a listed venue trusts each member's provider for that member's distance, and trusts a majority of the signers to have asked. The flag
`--provider-asked` proves nothing. It only makes skipping the question a false statement, where it had been an oversight. A provider that
colludes wins its customer the whole lie, and only posts cap that.

The third row was a wrong guess. Holding an anchor against the gateways behind it, and against the anchor above, seemed to be enough. In the
simulator a colluder alone behind a border that was 30 ms slow loaded its gateway by 30 ms, and all three signers agreed with every fact. The review
now asks how long the link into the highest anchor is. Listing the hops above it as caps was tried first, but a site with several upstreams has one that no
signer came in by, so the site is refused instead. That refused no honest site in 3,600 on `routed`, and only 16 of 27 colluders there: replies from a
border with several upstreams often come back another way, which looks the same.

## The cost in work
| | |
|---|---|
| Questions for one provider | Four, one more for each anchor, and one about the link into the highest. They come round again every 180 days. |
| One site, on real routers | 20 to 40 s. A flooded last router, or a prefix that is too wide, takes 60 to 75 s. |
| 450 sites, simulated | 35 to 40 minutes for each signer, with 90,000 to 185,000 probes. The signer's own first routers, at one error a second, set that pace. |
| Honest sites with a `SUSPECT`, simulated | None on `clean`, and 3 to 4% on `internet` and `routed`. Nearly all are behind a filter on .255, which stops the blind address early just as a false gateway does. |

## How it checks
The first three options were reasoned through, and not built.

| Option | |
|---|---|
| Keep the survey, and compare its report with the facts | The survey guesses the subnet, and here the subnet is given. Its report had lost the hops that the checks need. |
| Trace every site in full | The signer's first routers answer once a second, whatever else is asked. Only the comparison of a member's way with its gateway's needs every hop, and it does without the silent ones. |
| Compare depths, to tell a gateway from a host | ECMP branches differ by a hop, and Linux picks the branch by address. It would refuse honest sites. |
| **Object only on a router's own word** | Chosen. A gateway is a host if the router that swallows the blind address reports a probe for that gateway as expired. Silence objects to nothing, unless a control was answered beside it. |

Each check is an `async fn` on a single-threaded pool, which is run only when a reply or a timeout comes in. So the core has no socket or clock, and
each check still reads from top to bottom. The simulator runs the same code for three signers, with the colluders already lying.

Pacing took three tries. Retrying blindly left 29% of the gateways on `clean` unsettled, because sites behind one router took each other's replies. A
queue for each router that is already known settled them all. Giving a silent probe's turn back then cut the median review of a drawn venue from 112 to 78 s,
but sent one router 187 probes a second: addresses that are routed nowhere all end at the signer's own edge router. Those now have a queue of their own.

## Which anchors a provider states
These are 200 drawn venues, rehearsed on paper with the estimator as it was at the time.

| The provider states | Unfair venues |
|---|---|
| Its own routers that every way in passes | 62 |
| Those, and its upstream's router with the length of the long haul | 118, with gains of 15 ms |

The upstream's router looked like a free cure for sites that have no anchor. But senders inside the site do not pass it, and were credited the long
haul unless the gateway capped it. It was dropped before it was committed.

Three more lessons came from the drawn shapes.
- **A tenant of a border router has two last links**: the long haul from outside, and a short one from inside. The long one let a tenant with a silent
  gateway gain 14 ms on its own city. The short one makes it late for everyone else. No probe tells a sender which side it is on, so inner sites now list that
  router, and senders never time it.
- **An uplink's address is a bad name for an anchor.** One was routed through the other provider, 13 ms farther than the subnet.
- **Passing over a slow anchor is not enough.** Senders then trace to the gateway, and time the same router as the hop before it. Naming the router above
  with no length of its own made honest members late by the long haul, up to 24 ms. So the measured slowness now comes off the last link where there is room. Elsewhere
  the router above is listed with a measured length, which can never credit more than the slow hop would have. Both have a price that is still paid: a
  shortened link makes the site's own senders see a larger queue, and a router above a site with several upstreams is not on every sender's way.

## What `venue suggest` lost
It traced every path to find links that led to one site alone, as a pointer to routed prefixes. A listed venue gives an unlisted address no credit,
and the pointer named every honest site that was alone in its city, so the tracing is gone.
