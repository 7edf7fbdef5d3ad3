# 12.5: an invalid frame between `terms` and `publish` wipes the terms, so a stale order is published

The third clients tester, a model, found it. Its grade is Promise. It is a way round the fix in invalid-terms.md, and only a client of your own meets it.

## The promise

docs/client-api.md says that terms hold for the next order, and that after `deadline_ns` the order is refused as `expired`. After a frame that is `invalid`,
"the connection continues".

## How it shows

A client sends valid terms whose deadline passed a minute ago, then a frame that is `invalid`, and then its order. The order is confirmed. That frame can be a
second `subscribe`, a `{"type":"ping"}` from a task that keeps the WebSocket alive, or a binary frame of an unknown type. With a valid `subscribe` there, the order is refused.

Two cases that invalid-terms.md admits also repeat, and neither the document nor the README has them. A deadline of `NaN` or `Infinity`, as Python's `json` writes them,
gets `invalid`, and its order is confirmed. An order that `follows` an invalid `publish` is confirmed, although the one before it was never published.

## The cause

`Connection::reject` in crates/api/src/connection/requests.rs resets the terms for every invalid frame, since that frame may have been the order that they were for. So it
errs towards publishing.

## The fix

Only an invalid `publish` now uses the terms up, and it counts as a refusal for the order that follows it. A message that is no JSON is taken for what its words suggest, so a deadline of `NaN`
expires its order. `an_invalid_frame_frees_no_order_from_its_terms` in crates/api/tests/server/websocket.rs shows all three cases.
