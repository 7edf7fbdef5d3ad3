# What one token may take of a node

A model that built an exchange on release 475c4788 found three ways in which one token spoiled another's use of a node. A retail token fenced the maker's writer and sold under its name. A reader took all 256 connections, so the maker could not cancel. And one client's flood had 158 of another's 500 orders refused.

## Writers' names

A token may be only the writers that it lists. The node checks that where a connection asks for a writer's blocks, and again on each order, since a client with no library can skip the first.

The hard part was a token that lists none, as every older one does.

| Default | Why not |
|---|---|
| Any name | The hole stays open until each operator acts |
| Any name that no other token has used at this node | It needs a file, a stranger can take a name first, and a firm's second node knows nothing of what the first has seen |
| Only its own name | It breaks the many nodes that have one publishing token, where there is nobody to guard against |
| **Its own name, or any while no other token may publish** | Chosen. `token add` says so when a second token narrows the first |

A firm whose nodes each have one token, but different ones, is not covered by the default. The manual says to list their writers.

## Connections

A cap for each token would need a number from the operator. So the node keeps up to 16 connections for each token, and at most half of all in total. Any token may have what is not kept for another.

## Orders

The core refuses orders for about eight causes, such as its rate, its ration, its disk and the tape's lag, and it knows no tokens.

| Option | Result |
|---|---|
| The server mirrors the core's bucket, and keeps a part of it for each token | Built first, and last in 2479c4be. It covered `over_rate` alone, so a flood that made the node `overloaded` got every token refused (147.2) |
| That bucket follows the rate that the core really takes | Not built. It learns that rate from refusals, and the first of those hit every token |
| The core refuses a heavy token at half of each of its limits | Not built. It touches every limit, and costs a lone flood capacity |
| **A lighter token's refused order waits, and heavier tokens are refused until it is in** | Chosen, and the mirror is deleted |

The last needs no knowledge of the cause or of the capacity. It compares what the core has taken of each token, which halves each second, so floods get equal parts and a token that sends less loses nothing. A token's orders keep their sequence, and deadlines are checked at each attempt. An order waits for at most 2 s, since a node that takes nothing for so long is stuck whoever floods it. A lone token never waits.

# What one firm may take of the venue

The ration already cut the busiest publishers to one level, and took nothing from those below it. It now ranks each flow by its rate for each share, so the level is in proportion to the shares that the signers set. With every share at 1 it gives what it gave before.

At first a share was a member's, and a firm had the sum of its members'. We thought that an assessor could not divide one allowance among a firm's nodes, since it judges only some publishers. That was wrong: it reads every publisher's batches, and only *tells* some. So it now fills twice, first among the firms and then among each firm's nodes. Of a firm that is within its share, each node may send what the busiest would if all grew by one factor. So an idle node can take over from its sister at once.

`clients/python/tools/shares.py` overloads 13 real daemons. Eight only receive, and share one core. Four flood with 20,000 orders/s each, three of them for one firm. A maker sends 50 quotes a second through a node of its own, and 50 through the lone flooder's with another token. Each run counts 12 s. The two of today's were in the profile `dev`, and the one of 2479c4be in `release`, so only their ratios compare.

| Roster | Three nodes to one, at 2479c4be | Now, in orders/s | Quotes refused at the flooder's node, at 2479c4be | Now |
|---|---|---|---|---|
| No firm named | 2.96 | 21,853 to 7,311, and 21,580 to 7,102 | 92 of 527 | 0 |
| Shares 1 to 1 | 2.99 | 15,931 to 15,757, and 15,558 to 15,868 | 72 of 547 | 0 |
| Shares 1 to 4 | 1.79 | 5,625 to 18,415, and 6,270 to 19,576 | 3 of 549 | 0 |

With a share of 4, the lone node gets nearly all that it is offered. Every other flooding node refused thousands of orders for its ration. The maker's own node refused none in any run.

Our first rig put five daemons on one core. There the same rosters gave 2.7, 1.7 and 1.05 to 1, and the maker's own node refused up to 6% of its quotes, none for its ration. A publisher that is itself starved refuses for other causes, and forgoes part of its ration. So shares divide what the *receivers* can take, and cannot protect a firm whose own host is overloaded. They also hold only the nodes that heed their rations. What an altered node sends is bounded by the venue's rate and by the intake, both of which still go by node.

A firm that hides that it is one still gets a share for each node. Only the signers can know that, and they can name the firm or raise the others' shares.

`evencast usage` counts on the API's thread, which reads the log's tail anyway, so it costs the live path nothing. Its figures go through the same embargo as the other totals.
