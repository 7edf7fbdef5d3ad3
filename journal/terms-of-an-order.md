# The terms of an order

## The problem
Four bugs had one cause: a node knew nothing of what the trader meant by an order. It published one whose client had given up (3.8), took a cancel
after refusing its quote (3.7), and could not tell a late retry from a new order under an old id (3.3, 3.5). No client can mend these alone, because
the order is already on its way.

## The design
A `terms` frame comes before `publish`, with a deadline and two flags.

**The deadline is by the node's clock.** The client takes the time in a heartbeat, and adds what has passed on its own monotonic clock, less a
thousandth for drift. A heartbeat is read after it was written, so this errs early, and the two clocks need not agree. An order that is refused as
`expired` before its own timeout is simply sent again.

**`follows` makes a run.** Once the node refuses one order of a run, it refuses the rest. So what was published of a run is always its beginning, even
if the answers are lost with the connection, and sending the open orders again keeps their order. The client begins a new run only when the last order
of the old one has its answer. Otherwise a lost connection could leave a refused order in doubt behind a published one.

**`retry` lifts the 90 s.** The node answers with the first number for as long as it knows the id.

## Options
These were judged on paper.

| Option | Why not |
|---|---|
| More fields in `publish` | A node of 0.2.0 would drop the order. It answers `terms` with `invalid`, and takes the order as before. |
| A time to live, counted from the order's arrival | A frozen node or a held connection is just what delays the arrival. |
| Rounds, each sent once the last is accepted | That was the patient publisher. The node could still refuse one order of a round and take the next (8.2). |
| One order at a time after a reconnection | It takes a sync for each of up to 65,536 open orders. |
| Send orders that are out of turn again at once | Under a lasting refusal, a burst would be sent once for each of its orders. They share the refusal instead. |

## What it costs
An order takes 15 more bytes on the way to its node, and one reading of the clock there. A publisher sends nothing until a connection's first
heartbeat, which comes with the welcome.
