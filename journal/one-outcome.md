# One function gives an order's outcome

Testers got three kinds of wrong answer to a retry: [`confirmed` for a void order](bugs/74.1-expired-order-is-told-confirmed.md), [no answer](bugs/74.2-retries-get-no-outcome.md), and [a second copy](bugs/74.3-timely-retry-publishes-twice.md). The answer came from four places with four lifetimes: the attempt's own terms, the core's ids (160 s, or the last 4,096), the log (at least 90 s) and the tape (no least). Each bug took "I do not have it" for "it is not so".

## The design

1. **`Outcomes::of` gives the outcome of a number**, for first attempts and retries alike. It needs evidence: that the published copy has no expiry, or the block that placed it. With neither, the client gets the new message `unknown`. Clients of 0.4.0 skip that, and end as unknown at their timeout.
2. **The node reads the block of each expiring order when it becomes final**, whether or not its client is still there. It keeps runs of numbers with one outcome, so a node whose orders all count keeps one entry.
3. **"Absent" needs cover.** A retry is published only if the core's memory or an unbroken stretch of the log reaches back to the time in its id.

## Options that lost

| Option | Why not |
|---|---|
| Keep 160 s in every log, in place of 90 s | It is one line, needs no clock, and would give the retry at 115 s its number. But a full disk would refuse orders for 70 s longer, and a new disk is filled by peers, which may be of an older release. It also leaves the mistake in place, that a search which ends early says "absent" |
| Let no retry publish after 90 s | Clients of 0.4.0 would still double orders. A retry that begins in time and waits for its node would end as unknown even with large logs |
| Keep 90 s of the tape too | The tape gives way to the log on a short disk, by design. One bit for each order does the same job |
| Have the core say whether an order is new | The link already sees that from the number, which follows the last new one or lies past the log's end |

## What it costs

A retry of an order that never arrived ends as unknown if its id is over 90 s old, its node has started since, and the log has retired the node's batches from around that time. A client whose clock is minutes slow can meet that sooner.

An id of the trader's own tells no time, so [3.5](bugs/3.5-retry-publishes-twice.md) stays.
