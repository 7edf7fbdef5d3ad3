# 8.26: after one `old_id`, a publisher of 0.2.0 gets no order confirmed until the retry times out

The second clients tester, a model, found it. Its grade is Promise.

## The promise

CHANGELOG.md says that the clients of earlier releases keep working. Their document allows a retry within 90 s of the first attempt. Bug 3.3
records as its cost only that the one order ends unknown.

## How it shows

A Python publisher of 0.2.0 begins a retry 87 s after its first attempt, while its node is down for 5 s. With the node well again, the retry
and all five orders after it ended unknown, in two runs of two. In a trial with a retry at 93 s, such later orders were published all the
same. With a node of 0.2.0, or with today's library, all are confirmed.

## The cause

The node answers `old_id`, from `OrderIds::find` in crates/proto/src/publish/order_ids.rs, even on a connection that has never sent `terms`.
The old library cannot decode that code, so it reconnects and sends the retry first again. It never reads the answers behind that refusal,
for up to 60 s.

## The fix

A binary stream that has never sent `terms` is told `overloaded` in place of `old_id`. The old libraries know that code, and take it to speak
of one attempt alone, so the retry ends unknown and other orders go on. `id_reused` was rejected, since they take it to mean that no attempt was
published. Giving the first number would have brought back bug 3.3. The cost is that such a client is told the wrong cause.

The case and its test were deleted after 0.5.0, with the rest of the code for programs from before 0.4.0.
