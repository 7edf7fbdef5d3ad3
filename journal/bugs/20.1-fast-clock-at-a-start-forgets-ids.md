# 20.1: a node that restarts with its clock ahead publishes a retry twice

The fifth clients tester, a model, found it. Its grade is Wrong.

## The promise

The promises Once and Retry hold for a retry at the same node within 90 s, and docs/guarantees.md says that neither "depends on any node knowing the right time of day".
docs/client-api.md says that a node knows an id for at least 160 s.

## How it shows

A node confirms an order and 5,000 more, and restarts with a clock that is two minutes ahead. A repeat of the order, which is seconds old, is refused as `old_id`, with exit status 1.
A retry 75 s after the restart is confirmed under a new number, and subscribers see the order twice. With the right clock, both get the first number.

The libraries meet the first half by themselves. A Python publisher had 6,000 orders published whose answers were lost, and its node restarted five minutes ahead. None of them was told `confirmed` in 60 s.

## The cause

`Past::remember` in crates/proto/src/publish/past.rs takes an id's age from the wall clock and the batch's instant. `OrderIds::insert` then ends its 90 s at once, and drops it 70 s after the start.
The log's own ages, by `Store::aged`, do not rest on the wall clock. An id that a library chose is not searched for in the log.

## The fix

A node now forgets no id for 160 s after its start, whatever its clock says of the id's age. So no retry is published twice. And an id that a library chose is never `old_id`, since no library makes one twice.

It costs memory once after each start: a busy node holds up to 320 s of ids in place of 160 s.

A repeat under a trader's own id that does not say it is a retry can still be refused as `old_id` by such a node. That is safe, and `retry_of` then gets the first number. A node that was down for two minutes with
a right clock reads the same log and the same time, and there [3.3](3.3-confirmed-but-never-published.md) calls for the refusal.

`a_start_with_a_fast_clock_forgets_no_id_early` in crates/proto shows it. The tester's script passed.

`nor_does_it_call_a_recent_id_old` beside it shows what is left.

## Since then

It is closed. [No id's age rests on the wall clock](../steady-clocks.md) any more. `test_a_repeat_gets_its_number_though_the_node_restarts_with_its_clock_ahead` in clients/python/tests/test_node_clock.py shows that.
