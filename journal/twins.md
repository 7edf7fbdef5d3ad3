# Twins of posts

A model wrote this.

## The problem
Half of all peers are served by a post inside another site, and any member of that site can fill its link ([109.1](bugs/109.1-a-new-queue-at-a-posts-site.md)). A study did the arithmetic on true delays, for 4,000 `routed` members and fleets of 80.

| Design | Head start | Sites where one queue breaks 2.5 ms |
|---|---|---|
| Posts inside members' sites | 1.2 to 1.7 ms | 12 to 24 |
| Every post outside them | 3.4 to 10.8 ms | 0 |
| The nearest two send | As the first | 7 to 19 |
| **27 twins besides, behind borders that no member shares** | 1.3 to 1.6 ms | 0, and once 1 |

## The decision
A post among one site's members has a handicap of 800 us for the members of any other. A twin is as near as its post, so it takes those members over. `posts plan` lists the posts that want one, and gives a twin up last.

| Option | Why not |
|---|---|
| Forbid such a post to serve other sites | Every fleet that has no twins would lose half of its peers to far hosts |
| Have the roster refuse members behind a twin's border | The roster knows no posts. The owner sees such a member in it, and the plan then lists that twin too |
| Rank twins and inside posts by one sum | It needs a price for a queue that may never come, and would displace posts that shorten real legs |

A borrower in a venue of 200 or more now times its peers a quarter as often. It says `unknown` for one sweep after it stops borrowing.

## Not done
Among 100 `routed` members with fleets of ten, a test holds that twins take over at least three quarters of the members that were served from inside another site. No run has measured the head start with twins, or the probes that resting saves.
A lender is still `degraded` once 2% of its peers lie beyond its cap, and its borrowers with it. The study found most of those peers under 2.5 ms late, but by one-way delays that an owner cannot know. So that count must come from the readers.
