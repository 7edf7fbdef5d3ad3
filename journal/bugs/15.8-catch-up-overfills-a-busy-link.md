# 15.8: A catch-up overfills a link that is already busy

The tester of senders and posts, a model, found it. Its grade is Wrong. It is a way round the fix of [5.4](5.4-own-queueing.md).

## The promise

docs/running-a-node.md says that a node that may be serving peers late is `degraded`. The fix of 5.4 was to keep a peer's catch-up from skewing live orders.

## How it shows

A publisher has a link of 20 Mbit/s, and its setting says so. Its orders take about two thirds of that. A peer comes back after 15 s. Over the next ten seconds, two other peers
read 30 to 63% of the live orders over 10 ms apart, and up to 83 ms, while the publisher says `fair` for about half of the time. With no absence, none is that far apart.
In one run at 50 Mbit/s they read up to 621 ms apart, the publisher counted no queue, and it refused orders for a moment as cut off.

## The cause, before the fix

`Server` in crates/proto/src/repair/serve.rs paces answers to half of the link by `LINK_PARTS`, whatever the calendar has booked, and the calendar may book all of it.
Together they ask for more than the link has. The queue then stands, so [the node does not see it](15.2-steady-flow-hides-a-slow-link.md).

## The fix

There were two causes. The second was that a peer within its share of the thread's time got the first slice of each answer at once, whatever the link's pace. In a small venue on a slow link, that was the whole catch-up.

Answers now take what the node's own batches have lately left of nine tenths of the link, and between 5% and half of it. A peer gets a slice at once only if its own earlier answers have cleared that pace. A question about a head never waits.
A slice fills the link for about a millisecond, or is one batch.

| In the core's test, on a link that carries 1.25 MB in half a second | The most sent in that time |
|---|---|
| With the first cause mended alone | 2.10 MB |
| With both | 1.16 MB |

Giving answers half of what is left was tried first. It broke the promised time of a catch-up on a link of 1 Gbit/s.

A catch-up from a busy publisher is slower. Shards that a node relays for others are still not counted, and many peers can each get a first slice at the same moment.

The test is `a_catch_up_and_live_orders_together_fit_the_link`.

On real daemons on a fairly quiet machine, in one run each, two peers read up to 63 ms apart before the fix and up to 9 ms after it. The script's limit of 5% of the orders over 10 ms was not passed in either run.
On an overloaded machine, one run after the fix had every order over 10 ms apart, and the publisher said `degraded` throughout.
