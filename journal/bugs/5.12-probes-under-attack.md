# 5.12: a router gets thousands of probes a second under attack (open)

**Found by** the project's own measurements, and listed by the reader of its records, a model. **Open.** Figures are simulated.

## How it shows
The promise is at most 100 probes a second at any router. While colluders flood routers, a flooded one gets thousands from the venue, and over 20,000 among 4,000 listed nodes.
A member of a panel can also claim a flood that is not there. A router that is only silent then gets 40 a second from each voter, until each probe has had its 500 tries.

## The cause
A flooded router answers about one probe in a hundred, so each reply costs a hundred probes. A survey behind it needs 400 to 1,600 of them from each voter of a quorum, and the routers of a town serve many subnets.
The limit and a start within minutes cannot both hold.

## What was tried
Each voter's hunts were held to its share of the limit, which is three probes a second. The venue had 40 `clean` nodes, and one member's last three routers were flooded. Each row is one run.

| A voter's pace | Most probes a second at a router | All fair, and the victim on time |
|---|---|---|
| 40 a second, and 200 once one has leaked | 4,525 | After 71 s |
| 3 a second | 306 | Not after 30 minutes, when it was still 13 ms late for some senders |

A later attempt took the safe and costly way, and never hunted: a voter did not report a flood. The venue and the attack were as above, on later code.

| | Most probes a second at a router in the report | The victim is late by | The warm-up ended after |
|---|---|---|---|
| Hunts | 2,059 | 0.02 ms | 98 s |
| No hunts | 169 | 67 ms | Its limit of 300 s |

That still missed the limit, and it let anybody who floods three routers make a member late by its whole distance. It was not kept.

The other ways that I weighed were not built.

| Option | Why not |
|---|---|
| Hunt only once a quorum reports the flood | Only three voters in ten see a leak, so true floods would be missed. A colluder can also just flood the router |
| One voter hunts, and the others ping the address that it names | A colluder would name any router. Each voter must see the hop on its own way |
| Hold listed senders' sieges to their share of the limit | An address that has moved behind a flood would then pay for hours, where it now pays for a minute or two |

A slower pace trades a broken promise about load for late and early orders, so the pace stays. The router in question is taking about 100,000 packets a second from the flood.

## False prompts
They added about 10% to a node's probes, which is the limit of their test, because the patrol could make up for only 1.7 pings a second. It now leaves out up to two pings in three while it owes any.

## Tests
`an_open_venue_keeps_to_the_budget_of_probes_under_floods` in tests/attacks/open_bugs.rs is expected to fail. It allows a flooded router the design's 1,200 probes a second and any other 100. They get 2,314 and 80.

## In a listed venue
[Watchers](../watchers.md) have since ended this for listed sites, whose senders no longer press on. What is left there is that the budgets of several lots add up if their sites all move behind one flooded router.
The tests allow a flooded router 1,200 probes a second and any other 350. Among 120 nodes they get 898 and exactly 350, so `sites_that_all_move_behind_one_router_do_not_add_up_their_watchers_probes` passes with nothing to spare. Among 240 they got 17,400 and 153, and the first now gets 2,805.
So `more_sites_that_move_behind_one_router_do_not_add_up_their_watchers_probes` is expected to fail, and `no_router_is_stormed_while_floods_hide_shorter_routes_and_watchers_lie` holds the rest.

A later check by every sender brought a storm of 3,121 a second back. [That is mended](../own-routes.md), though the aim of 350 is still missed.

## The storm, traced
We labelled every probe of a look among those 240 nodes, in a start that gave 18,478 a second. All 36 colluders' sites were behind the one router, and each was a lot of its own.
For 14 s the venue's looks came to under 3,200 probes a second, while knocks failed. A site joins its line after 15 s, so the fronts of all 36 lines then surged together, with 30,000 probes in about three seconds.
None of those watchers had seen a leak itself. Word of one is enough to open a line, and false watchers give that word.
Nothing shares a budget among lots in a venue of 200 or more. In a smaller one, a watcher divides its pace among its lots that fall silent past the same router, which is why 120 nodes give only 898.

| Build, with 240 nodes | Most probes a second |
|---|---|
| 8faa7a69 | 5,901 |
| 8faa7a69, with no false watchers | 1,420 |
| With [the surge](../silent-routes.md) | 17,400 |

So the release missed the budget too, and the surge tripled the miss. The same happens after a start, with no false word.

**The budget and the 30 s for a hidden move cannot both be kept.** Until a reply leaks, a site that has moved looks just like an honest one behind a flood. So each site needs answers of its own, and each answer costs 100 probes at the shared router.
A finding takes sixteen, so 36 sites need 48 s at 1,200 a second, and 150 need 200 s. Giving a site up sooner would hand colluders the credits of honest sites.

We tried it all the same, in 0af70a64. A watcher took its own silent lots for a sample of the venue's, and divided one budget by the number that it estimated. The venue had 200 nodes, on seed 20101, and the sites moved after the start.

| | Most probes a second | The move pays until |
|---|---|---|
| A budget for each lot. Kept | 8,209 | 17.5 s |
| One for all | 1,735 | Over 70 s, when the run ended |

That still missed the budget, since a watcher with one silent lot must take it for the only one. An early read is worse than probes at a router that is already flooded, so it was not kept.

### A surge in step with the lot
Until a watcher has had a leak of its own, the front of a line now gets a sixteenth of the surge for each site of its lot. Those 240 nodes then sent the router **2,805** probes a second, against 17,400, and all said `fair` after 30 s. Lots of sixteen sites or more are as they were. `word_of_a_leak_gives_a_line_no_more_probes_than_its_sites_can_use` holds it, but was not run without it.
That is still over the budget, it still grows with the number of colluders' sites, and a later move surges as before. Even the ordinary looks grow so: 600 sites with 31 watchers each, every 5 s, come to 3,700 a second (calculated).

### The 350 of an unflooded router
Among those 120 nodes, other changes tipped one anchor from 350 probes a second to 351. I guessed that busy senders' timing added to their checks for a queue, but leaving that out changed nothing.
A log of its probes showed twenty senders behind it, most of which checked it twelve times a second. They had been offered orders, had heard none of each other's, and so each took itself to be alone. Venues of 200 or more already had senders tell each other that, and those of 100 or more now do.

## State
For open venues, [two attempts](#what-was-tried) failed: each still missed the limit, and left the victim late. For listed ones, [two rounds of bounds](../own-routes.md) cut the load but missed the aim.
Sharing one budget among all the lots whose sites have moved behind a flooded router, before any leak names that router, had not been tried.

[One form of that has since been tried](../probe-pools.md), and was taken back. The senders' checks for a queue no longer add up at a start.
