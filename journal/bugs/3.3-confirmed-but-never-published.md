# 3.3: `confirmed` was told for an order that was never published

The testers of release 0.2.0's clients, who were models, found it.

## How it showed

An order under an id that had been used 100 s before got the old number, and nobody was shown it. A retry with other bytes was told `confirmed`, while
the first bytes stood.

## The cause

A node knew its last 4,096 ids for ever, and took any equal order for a retry. The libraries matched answers by id alone, so the first attempt's late
`confirmed` settled the second.

## The fix

An equal order under an id that is over 90 s old is refused as `old_id`, unless its [terms](../terms-of-an-order.md) say that it is a retry.
Publishing it would have doubled a late retry. After a start, an id's age comes from its batch's instant.

A library remembers the checksum of each order that ended unknown. If other bytes come under that id, it first makes a new connection, on which no old
answer can arrive.

## What it costs

A library of 0.2.0 does not know the new code. It is told `overloaded` instead (bug 8.26), and its retry ends unknown.

## Tests

`an_old_id_gets_its_number_only_for_an_order_that_says_it_is_a_retry` in crates/proto, and
`other_bytes_under_an_id_never_share_a_connection_with_its_first_answers` in crates/client, which has a twin in Python's test_ledger.py.
