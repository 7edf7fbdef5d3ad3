# 12.5: an invalid frame between `terms` and `publish` wipes the terms, so a stale order is published

The third clients tester, a model, found it. Its grade is Promise. It is a way round the fix in invalid-terms.md, and only a client of your own meets it.

## The promise

docs/client-api.md says that terms hold for the next order, and that after `deadline_ns` the order is refused as `expired`. After a frame that is `invalid`,
"the connection continues".

## How it shows

A client sends valid terms whose deadline passed a minute ago, then a frame that is `invalid`, and then its order. The order is confirmed. That frame can be a
second `subscribe`, a `{"type":"ping"}` from a task that keeps the WebSocket alive, or a binary frame of an unknown type. With a valid `subscribe` there, the order is refused.
The script is `tests/open_bugs/client_finds/invalid-frame-wipes-terms.py`.

Two cases that invalid-terms.md admits also repeat, and neither the document nor the README has them. A deadline of `NaN` or `Infinity`, as Python's `json` writes them,
gets `invalid`, and its order is confirmed. An order that `follows` an invalid `publish` is confirmed, although the one before it was never published.

## The cause

`Connection::reject` in crates/api/src/connection/requests.rs resets the terms for every invalid frame, since that frame may have been the order that they were for. So it
errs towards publishing. It could reset them only for a frame of the type `publish`, and count that one as a refusal for `follows`.
