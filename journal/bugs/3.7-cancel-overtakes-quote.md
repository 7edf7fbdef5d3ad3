# 3.7: a cancel overtook its quote

The testers of release 0.2.0's clients, who were models, found it.

## How it showed

A quote was in flight when its node restarted, and the cancel was published first. Separately, a publisher's instants stepped back when a route
shortened, so the documented sort swapped its orders.

## The cause

The refused retry rested while later orders went out, and the node took each order by itself. A header's instant was a forecast that did not look at
the header before it.

## The fix

Each order's [terms](../terms-of-an-order.md) say that it follows the one before, and the node refuses the rest of a run once it has refused one. That
replaces the rounds of the patient publisher, and with them the cases in which it could reorder lines or send a lost line late (6.7).

A header's instant is never below the last one, unless the clock has been set back by a second or more.

## What it costs

Orders that are on their way behind a refused one are refused with it. The two swapped pairs that a large lab run once recorded were not reproduced,
and that record was not kept.

## Tests

`a_cancel_waits_behind_a_quote_whose_retry_is_refused` in both libraries, `the_node_keeps_the_terms_of_each_order` in crates/api/tests/server, and
`instants_step_back_only_with_a_large_step_of_the_clock` in crates/proto.
