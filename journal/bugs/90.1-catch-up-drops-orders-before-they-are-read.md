# 90.1: A small log dropped what it had just fetched, before a subscriber could read it

A model that was fixing the log found it, with an earlier tester's script. Its grade is Loss. The fix of [80.8](80.8-catch-up-fills-a-small-disk.md) caused it, and no release has it.

**How it showed.** Three nodes with logs of 1 MiB returned after 95 s, and fetched 10,801 orders from their publisher. Half a second after each was ready, a replay there lacked about 2,800 of them.

**Cause.** A log at twice its limit retired fetched orders at once, if they were over 90 s old. It did the same to the orders that it fetched for a subscriber who had resumed. Those come last first, so the subscriber can read none until all are there.

**Fix.** Such orders now stay for 20 s, while the log takes under a quarter of its room. What was fetched for a subscriber stays for the whole 90 s, since it has its own limit.

**Tests.** `subscribers_get_time_to_read_old_orders_on_a_disk_that_has_room` and `what_was_fetched_for_a_subscriber_stays_until_it_can_have_read_it` in `crates/store/src/tests/history.rs` both failed without the fix.

## State

It is fixed.
