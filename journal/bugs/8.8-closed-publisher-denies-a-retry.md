# 8.8: a closed Python publisher says `NotSent` of a published order

The clients tester, a model, found it. Its grade is Wrong.

## The promise

The promise Refused says that an order that ends as not sent is never published.

## How it shows

An order ends as `OutcomeUnknown`, and is published. The publisher is closed, as at a shutdown by another thread. The documented retry with
`retry_of` then raises `NotSent`, so the trader may send the order again under a new id.

## The cause

`Publisher.submit` in clients/python/src/evencast/_publisher.py raises `NotSent` while `_is_closing`, whether or not the order is a retry.
It is the mistake of bug 3.6 in another place.

## The fix

A closed publisher judges an order as it does any that it gives up, so a retry is unknown. `test_a_bad_id_and_a_closed_publisher_leave_nothing_untrue`
shows it.
