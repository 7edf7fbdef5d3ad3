# A cursor knows what is on the tape

A whole cursor remembers 100 s of orders, in order to mark a retry as a repeat. A brief one remembered none, so it showed such retries as new ([3.1](bugs/3.1-subscribers-miss-orders.md)). Only an order that is not yet on the tape can be abandoned, and that is about a second's worth. But a subscriber did not know which those were.

## The choice

The node sends `final`, with how far each publisher's orders are on the tape, twice a second and after each piece of a replay. It speaks only of orders that this subscriber has been shown, and says nothing of a position that the tape has passed over. The cursor saves that number.

| Use | What it gains by itself |
|---|---|
| A brief cursor keeps the orders from there on | It marks every repeat. Two seeds of a record under faults had 6 and 94 unmarked ones, and then none |
| A subscriber goes back there at `diverged` | A publisher with two histories no longer ends it ([83.18](bugs/83.18-equivocator-ends-a-subscriber.md)) |
| It settles a writer's copies | The field `confirmed_below` of each writer's order is deleted, with its 8 bytes |

## Options that lost

| Option | Why not |
|---|---|
| Put `confirmed_below` on every order | That was the first plan. Python would decode a second frame for each order, and a publisher's last burst would stay in the cursor until its next order |
| Keep the last few seconds | A node that is cut off from the clerks leaves orders unconfirmed for minutes, and those are the ones that get abandoned |
| Make `final` an event | Every program would get one more kind twice a second, and `--output` would grow in a quiet venue |
| Drop final orders from whole cursors too | The signers can restart the tape, and a venue of one can lose it. A whole cursor still marks those retries |

## What it costs

A brief cursor grows by 27 bytes for each unconfirmed order, which by arithmetic is about 0.5 MB at 20,000 orders a second. A node of 0.4.0 sends no `final`, so there a brief cursor is as large as a whole one.
