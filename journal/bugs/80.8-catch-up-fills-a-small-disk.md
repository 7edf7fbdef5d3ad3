# 80.8: A node that keeps less history than its peers fills its disk as it catches up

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

## The node's own history

A segment of which over an eighth is the node's own history still stayed for 90 s. So a busy publisher on a new, small disk could refuse orders for that long.

That had two causes, and both are mended. The log is now told which of its own orders two thirds of its assessors call too old for any retry, and may retire those. It also took all the history that it fetched of its own chain for unconfirmed, until the node opened, and kept up to 68 MiB of that in each checkpoint. It now hears at once how far the tape has come.

`a_catch_up_sheds_own_orders_only_if_peers_call_them_old` in `crates/store/src/tests/history.rs` and `a_new_disk_learns_before_it_has_caught_up_which_of_its_orders_it_need_not_keep` in `crates/proto/tests/venue/disks.rs` show them.

The first fix also caused [90.1](90.1-catch-up-drops-orders-before-they-are-read.md).

## State

It is fixed. A disk must still hold the venue's last 90 s, and a new one the node's own last 160 s, by which it knows a retry.
