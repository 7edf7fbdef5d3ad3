# 12.9: a node that pauses for 2 s refuses the lines of `publish --rate` as `over_rate`

The third clients tester, a model, found it. Its grade is Promise. It is a way round the fix of 8.3. The refusals are true, so no answer is wrong.

## The promise

docs/guarantees.md says that faults can delay orders. docs/client-api.md gives `over_rate` for an order that "would take the node over the rate that the venue's rules allow", and the command keeps to half of that.

## How it shows

The venue allows 200 orders a second, and the command runs with `--rate 100`. Its node is paused for 2 s. About 150 lines in the middle of the file are refused as `over_rate`, and are never published. A pause of 0.8 s
cost 30. One of 4 s cost none, because the command reconnected.

## The cause

`Ledger::send_waiting` in crates/client/src/publisher/ledger.rs spaces lines as it writes them, and lets 1,024 go unanswered. They gather in the socket, and the node reads them all at once. `Ledger::handle_refusal` takes `over_rate`
as final, even for a patient publisher whose orders are spaced. By the code, a link that stalls does the same.

## The fix

A patient publisher now waits out `over_rate` for spaced orders, and sends them again at their spacing. So lines that `--rate` sends faster than the venue allows also wait, until their timeout.
`a_patient_publisher_sends_a_spaced_order_again_that_was_over_the_rate` in crates/client shows it.
