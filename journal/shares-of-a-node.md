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

The core holds the node to the venue's rate with one bucket of 250 ms. The server mirrors that bucket. Any token may draw on the first 190 ms, and the next 50 only a token that is within an equal part of the rate. So a lone flood still gets the whole rate. In the unit test a flood at ten times the rate costs a token within its part none of 30,000 orders.

That covers the refusal `over_rate`. A node that is `overloaded` below the venue's rate, as by its disk, still refuses every token alike, unless the flooding token has a `--rate`.

# What one firm may take of the venue

The ration already cut the busiest publishers to one level, and took nothing from those below it. It now ranks each flow by its rate for each share, so the level is in proportion to the shares that the signers set. With every share at 1 it gives what it gave before.

A share is a member's, and a firm has the sum of its members'. We did not pool them: an assessor judges only some publishers, so it cannot divide one allowance among a firm's nodes, and a firm that got one share for all its nodes would gain by hiding that it is one.

`evencast usage` counts on the API's thread, which reads the log's tail anyway, so it costs the live path nothing. Its figures go through the same embargo as the other totals.
