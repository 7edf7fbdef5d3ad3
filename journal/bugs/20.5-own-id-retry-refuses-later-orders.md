# 20.5: a retry under a trader's own id has a healthy node refuse later orders as `catching_up`

The fifth clients tester, a model, found it. Its grade is Promise. It came with the fix of 3.5.

## The promise

docs/client-api.md says that later orders are refused with a first attempt that is refused, "unless the cause lay in that order alone", and that they "wait behind one that is being retried". It gives `catching_up` for a node that "is fetching what it missed".

## How it shows

A Python trader retries an order that never reached the node, under its own id, and at once sends a cancel. The retry is confirmed, and the cancel is refused as `catching_up`, ten times of ten, while `health` shows no fault.
So the quote stands without its cancel. With an id of a library's, every cancel is confirmed. The refused orders are indeed not published.

## The cause

`take_submissions` in crates/api/src/link.rs refuses such a retry as `catching_up` while the log is searched. `Ledger::handle_refusal` in both libraries takes that for a cause that lies in the node, so it gives the same refusal, as final, to the orders that were `out_of_turn` behind it.

## The fix

Both libraries now take `catching_up` for a retry as a cause that lies in that order alone. The orders behind it wait, and are sent again with it. At a node that really is catching up, they too wait
behind a retry, until their timeouts.

`an_order_waits_behind_a_retry_that_is_being_sought` shows it in both libraries. The tester's script passed.
