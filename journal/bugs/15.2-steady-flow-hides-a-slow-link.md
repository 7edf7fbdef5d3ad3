# 15.2: A steady flow of orders hides a slow link

The tester of senders and posts, a model, found it. Its grade is Wrong. It is a way round the fix of [5.4](5.4-own-queueing.md).

## The promise

docs/running-a-node.md says that a node that sees its copies queue on its own host says `degraded`, and goes by the rate that it has measured.

## How it shows

The host's link has 10 Mbit/s, and the setting is the default. The node is offered 1,500 orders/s of 300 bytes for ten seconds. Two peers read 60 to 70 ms apart,
while the node says `fair` for most of the time, counts one queue or none, and goes on planning for 10,000 Mbit/s. In a longer run it learnt 12 Mbit/s, which is
too much. Under 1,000 orders/s of 1 KB it then said `fair` while the peers read up to 1.9 s apart.

## The cause

`Drain::handle` in crates/node/src/sender/drain.rs begins a spell only when the sockets are empty. A link that is overloaded never empties them, so after the first 250 ms no spell begins
again, and three are needed for a rate. A queue also counts only after 1 ms in which the process has handed over nothing, which a busy node may never have.
So the worse the queue is, the less it is seen.

## The fix

A spell now begins on any socket, and a charge that stands for all of it counts as a queue. The node then says `degraded`. The peers still read apart, as [5.4](5.4-own-queueing.md) says.
The test is `a_steady_flow_that_outruns_the_link_has_queued`.
