# 15.8: A catch-up overfills a link that is already busy

The tester of senders and posts, a model, found it. Its grade is Wrong. It is a way round the fix of [5.4](5.4-own-queueing.md).

## The promise

docs/running-a-node.md says that a node that may be serving peers late is `degraded`. The fix of 5.4 was to keep a peer's catch-up from skewing live orders.

## How it shows

A publisher has a link of 20 Mbit/s, and its setting says so. Its orders take about two thirds of that. A peer comes back after 15 s. Over the next ten seconds, two other peers
read 30 to 63% of the live orders over 10 ms apart, and up to 83 ms, while the publisher says `fair` for about half of the time. With no absence, none is that far apart.
In one run at 50 Mbit/s they read up to 621 ms apart, the publisher counted no queue, and it refused orders for a moment as cut off.

tests/open_bugs/hosts/catch-up-overfills-a-busy-link.py shows it.

## The cause

`Server` in crates/proto/src/repair/serve.rs paces answers to half of the link by `LINK_PARTS`, whatever the calendar has booked, and the calendar may book all of it.
Together they ask for more than the link has. The queue then stands, so [the node does not see it](15.2-steady-flow-hides-a-slow-link.md).
