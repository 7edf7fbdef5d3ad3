# 85: Tests of the fixes of outcomes, repeats and endpoints

A tester, a model, read the fixes of 71.1, 74, 79 and 81, and ran real daemons. It found 85.1 to 85.4.

## What held

- Two runs of 50 s had 19,313 orders, from two writers and two publishers, and 30 kills, lost disks, pauses and cuts of their nodes. No outcome or number was wrong, and no order counted twice or out of turn. Five Python subscribers followed the manual's rule for withdrawals, through 408 `superseded` events. Neither they nor the command missed an order that counts, or used one twice.
- About 290 orders, most with an expiry, were retried four times: at once, after a restart, and after each of two lost disks. Each got its first outcome and number, with this library and with that of 0.4.0.
- The commands of 0.4.0 publish, write and read at new nodes, and the new commands do so at nodes of 0.4.0. Both clients of 0.4.0 mark repeats when they resume from a new cursor.

## Changed tests

These were judged from their diffs alone.

- The failover test in `test_writers.py` now waits for `confirmed`, where it waited for `accepted`. It is as strict, since a writer was told both at once before 81.15.
- `test_nodes_of_two_firms_are_refused_at_once` only follows a constant's new name.
- The replacements in `test_cursor.py`, `test_ledger.py` and the Rust ledger's tests were not checked.

## Leads

None of these was tried.

- The rights of tokens (79.1), archives among the endpoints, changes of firm, and retries after 90 s were only read.
- A node tells a writer `too_old` by the lag of its tape. If the venue's time is ahead of its clock, a node that is only behind might end a live writer.
- A writer sends its turns again at once after an `expired` refusal. A late `out_of_turn` for an earlier attempt then drops the new attempt's entry, so `accepted` may come only with the confirmation.
- The margin of 79.8 is reset only when an order is accepted. Many refused quotes may so cost a later order that has up to 2 s left.
- A node with a new disk fetches early blocks last. With a long tape, it may answer a timely retry with `unknown`.
