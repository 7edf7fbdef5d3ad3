# 80.8: A node that keeps less history than its peers fills its disk as it catches up (open, no test in CI)

A tester of the core, a model, found it. It is fixed.

## The promise

The log takes `retention_mib`, "and up to twice that for a while after a catch-up". The manual offers a smaller retention to a host with a smaller disk.

## How it shows

A node is to keep 4 MiB, and gets a new disk of 20 MiB. Its peers hold 30 MB of orders, all over 90 s old, and the venue is idle. After 40 s its log takes 18 MiB, its disk is full, and it refuses orders as `disk`.

In another run, with 16 MiB on a disk of 100 MiB and younger orders, it refused orders for about 100 s. It also gave up its first 1,662 blocks, most of which its peers had.

## The cause

A catch-up fetches all that peers hold, whatever this node's retention is. `Retention::plan` in crates/store/src/retention.rs spares every segment that this disk got in the last 90 s, however old its orders are. So the limit of twice the retention does not bind until then.

## The fix

A log that has reached twice its limit, or the end of its room, now retires a young segment if most of it was over 90 s old when it came. That age rests on the publishers' clocks, so it never decides for the node's own orders, by which it knows a retry. Those are copied to the log's end first.

To exempt every fetched segment would need no clock. But a node that had been paused for 30 s would then drop orders that its subscribers had yet to read.

`a_catch_up_keeps_only_young_orders_and_own_ones_beyond_twice_the_limit` in `crates/store/src/tests/history.rs` shows it.

## What is left

A segment of which over an eighth is the node's own history still stays for 90 s. So a busy publisher on a new, small disk can refuse orders for that long.
