# Placing posts by site

## The problem
With a post in each metro, a twentieth of the members on `routed` were some 10 ms late, because their provider and the post's met in another
city. A trial that placed 80 posts by the model's true delays took the head start from 16 ms to 1.7. But an owner does not know the delay
between two sites where it has no host.

## Options
| Option | Catch |
|---|---|
| Members say which site they are near, or time each other | Their answers misled the placing by 20 ms in a numerical model. |
| The sites with the most members | It leaves out a remote site of three members, which alone is 100 ms late. Not built. |
| **Plan in rounds, from the fleet's own timings** | Built. |

Each post that stands gives the true leg from its site to every other. What is not known is how well a new post would serve its
neighbours. Two sites are at least as far apart as any host's timings of them differ, so the plan guesses by the largest difference at
the four nearest hosts. It then takes, one by one, the site that most lowers the sum of squared legs.

I expected the guesses to need small rounds. They do not. These are the members whose third nearest of five fleets is over 2.5 ms away,
beyond their last link, on true delays with 4,000 `routed` members at about 204 sites, for three seeds:

| Each round adds | 60 posts | 80 posts |
|---|---|---|
| **As many as stand** | 254, 291, 276 | 96, 36, 58 |
| Half as many | 306, 212, 226 | 105, 46, 41 |
| A quarter as many | 227, 262, 257 | 63, 35, 64 |
| Two | 246, 260, 284 | 47, 65, 71 |

So the fleet doubles, and 80 posts take seven rounds. `--posts` follows the same plan. It is given half of each true round trip from the hosts
that stand, where a real fleet has its estimates of them, and it plans before the colluders choose their seats.

## Steering
No member's answer enters the plan. A site's timing is the median of its members', so a minority there moves nothing, and no vouched length is
read. Colluders that hold a whole site can make it seem far, which draws one post to it, once. They can also just rent seats at remote sites.
No plan can tell those from honest members.

## Finding each peer's post
I had expected listed sites to leave little search. But many sites on `routed` have no anchor, and a post must trace to those at
an eighth of its budget. Scouts ran out of time: after 120 s, some peers had been tried by 24 posts and timed by 6. Each of five fleets still
had 28 to 53 of 1,000 peers late on stand-ins, and the head start was 10.3 ms at p99.

An earlier round had rejected pinging the members, since only an anchor may rule a post out. That is still so. But an echo can say which post
should try first and never give up, and a post that is within 5 ms by echo can serve at once if it credits nothing. With that, no peer
was late for want of a nearer post, and the same venue, given 240 s, had 2.4 ms. A member that delays its echoes only sends itself to a stand-in.

Two rules of the estimator had never met a post inside a member's site. One credited only the last link behind a shared anchor, which made members
of a cloud 2 ms late. The other added a one-router site's vouched uplink, though the post stood below it, which made them 1.4 ms early.

A post behind a slow router took it for a queue of 9 ms. A real queue is in the way to every member outside, so the post now pings the nearest
of them before it says so.

I also wrote a search that shared one member's scouts with its whole site, to spare the routers. The busiest router had as many probes in a
venue with no posts at all, so I dropped it.

These are the head starts at p99 over all orders, for 1,000 simulated `routed` nodes with no attack, in one run each. All but the last still had the second of
those faults, and the figures page has later ones.

| Posts in each fleet | 12 | 24 | 40 | 60 | 80 |
|---|---|---|---|---|---|
| Head start | 31 ms | 15 ms | 8.9 ms | 3.7 ms | 1.2 ms |

Real daemons on three machines, 100 of them under `all`, had 1.4 ms at the median and 9.0 ms at p99, against 51 and 98 ms without posts. In so small a venue the
99th-percentile peer is the last one, so any daemon that stalls sets the figure.

## The cap and false facts
The cap used to grow by the whole vouched length, so a false length won its whole lie. No cap is now above 2.7 ms. That spares most of an
honest last link of 3 ms, and leaves a liar 1.5 to 2.3 ms.

That is also why the head start stays above 2 ms whenever one length is false or stale, as one is under `all`. The liar reads early by the cap less its
true leg, and honest members with long last links read late by their leg less the cap. The sum is the same for any cap. Ignoring lengths too
long for the cap to cover would have passed the simulated attack, whose length is 15 ms, and not a liar that states 3 ms, so I did not do it.
[Lower caps](posts-under-attack.md#the-cap) were tried later, and the highest is now 2.5 ms.
