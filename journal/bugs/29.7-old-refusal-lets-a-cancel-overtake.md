# 29.7: the refusal of a first attempt passes for that of its retry, so a cancel overtakes its quote

The eighth clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 3.7, and no regression.

## The promise

docs/client-api.md says that one publisher's orders are published in the order of its calls, through refusals, lost connections and restarts.

## How it shows

A Python trader's link stalls for half a second. An order with a timeout of 0.1 s ends unknown, the trader submits a quote, and it retries the first order with `retry_of`, which ends unknown too.
The link then brings what waited in two parts, as TCP does after a loss, and the trader submits a cancel between them. Both are confirmed, and the cancel comes before its quote.
The tester's script showed it in 5 runs of 5. Without the retry, none of 5 did.

## The cause

A new run may begin only once the last order of the old one has its answer, and `Ledger.handle` in clients/python/src/evencast/_ledger.py knows that order by its id alone. The retry has the same id as the first attempt, so the first attempt's `expired`
clears `run.last`. The cancel begins a new run while the quote is still on its way to be refused as `out_of_turn`, and the quote is then sent again behind it.
By reading, `Ledger::handle_message` in crates/client/src/publisher/ledger.rs does the same.

Each `publish` gets exactly one `accepted` or `refused`, so a count of the connection's unanswered orders could stand in for `run.last`.

## The fix

Both libraries count the connection's unanswered attempts under each id, and begin a new run only when the last order's id has none.
One count for all orders was not built. It would also wait for each earlier `accepted`, and so for the disk, and a node whose disk hangs could not refuse the next order at once.

`the_refusal_of_a_first_attempt_does_not_pass_for_its_retrys` in both libraries fails without the fix. The tester's script passed.
