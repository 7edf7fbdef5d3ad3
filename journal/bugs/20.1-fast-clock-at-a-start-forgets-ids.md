# 20.1: a node that restarts with its clock ahead publishes a retry twice

The fifth clients tester, a model, found it. Its grade is Wrong.

## The promise

The promises Once and Retry hold for a retry at the same node within 90 s, and docs/guarantees.md says that neither "depends on any node knowing the right time of day".
docs/client-api.md says that a node knows an id for at least 160 s.

## How it shows

A node confirms an order and 5,000 more, and restarts with a clock that is two minutes ahead. A repeat of the order, which is seconds old, is refused as `old_id`, with exit status 1.
A retry 75 s after the restart is confirmed under a new number, and subscribers see the order twice. With the right clock, both get the first number.

The libraries meet the first half by themselves. A Python publisher had 6,000 orders published whose answers were lost, and its node restarted five minutes ahead. None of them was told `confirmed` in 60 s.

`tests/open_bugs/client_finds/fast-clock-at-a-start-forgets-ids.py` shows it.

## The cause

`Past::remember` in crates/proto/src/publish/past.rs takes an id's age from the wall clock and the batch's instant. `OrderIds::insert` then ends its 90 s at once, and drops it 70 s after the start.
The log's own ages, by `Store::aged`, do not rest on the wall clock. An id that a library chose is not searched for in the log.
