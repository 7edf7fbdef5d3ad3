# Ages and deadlines without the wall clock

## The problem

Three bugs had one cause. A deadline was a time of the node's wall clock, so a slew lengthened it ([20.3](bugs/20.3-small-step-back-extends-timeouts.md)). A subscriber judged an order's age by heartbeats of that clock, so a step forward hid a wait
([20.2](bugs/20.2-slow-clock-hides-a-far-link.md)). And a start took each id's age from it, so a fast clock made a fresh id old ([20.1](bugs/20.1-fast-clock-at-a-start-forgets-ids.md)).

## The choice

| Change | What it ends by itself |
|---|---|
| A connection can ask for a clock that begins at its first heartbeat and goes on by `CLOCK_MONOTONIC_RAW` | 20.3, and the reconnection of every publisher at a step back |
| The node sends `skew`, the wall clock's lead over that one, ahead of the first order that it affects | 20.2 |
| An id from before a start is old only if the log's own ages, or the witnesses', say so. Any other counts as just used | 20.1 |

## Options

| Option | Verdict |
|---|---|
| Make every connection's heartbeats steady | It would delete the closing at a step back. But a released client compares heartbeats with `arrived_ns`, and at 20 ppm the two part by 5 ms in about four minutes |
| Let the node convert a deadline by the heartbeats that it has sent | It does not know which one the client reckoned from. Taking the strictest expires every order after a step |
| For 20.2, send an extra heartbeat at a step | That was my first guess. The heartbeat waits beside the order, and the client takes its wait for part of the step |
| Tell a fall of the skew at once too | An order that arrived before a step back, and is written after it, would seem fresh for the size of the step. A fall waits for a heartbeat at which the subscriber has everything, and orders are `late` until then |
| Check a deadline by the steady clock alone | That clock stops while the host is suspended. So an order must also meet its deadline by the wall clock and the skew that was last told |

## What it costs

For up to half a second after a step forward, an order with a shorter timeout than the step can be refused as `expired`, as before.

A trader that uses an id again for equal bytes, which the manual forbids, is told `confirmed` for a new order during the 90 s after a start, if the first was among the last that the node took. [Bug 3.3](bugs/3.3-confirmed-but-never-published.md) had that refused by the wall clock.
A repeat that is promised its number now gets it whatever the clock says, and no node can tell the two apart.
