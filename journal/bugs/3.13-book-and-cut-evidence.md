# 3.13: the example book misjudged cuts, and `batch` passed a cut answer

The testers of release 0.2.0's clients, who were models, found it.

## How it showed

One replica claimed a cut whose order it never saw. After a restart of a publisher, no replica held its own cursor's cut. `evencast batch` exited with
0 for an answer that a tunnel had cut short.

## The cause

The book compared only its last sequence number. The HTTP client ignored `Content-Length`.

## The fix

A replica holds a cut only where its own stream has stood: just past an order, or at a restart. The HTTP client fails on a short body, as Python's
already did.

## Tests

`test_a_replica_holds_a_cut_only_where_its_own_stream_has_stood` in examples/book, and `an_answer_that_is_cut_short_is_an_error` in crates/client.
