# 75.1: One member fills every clerk's desk, and stops all confirmation

A reviewer, a model, found it by reading 971e8a31, and another model wrote the test. It is fixed.

**How it showed.** A member offered 14 MB/s of signed batches whose parents were unknown, and to each clerk one different batch that did attach. It stopped after 25 s. A minute later, another member's order was still in no block.

**Cause.** All publishers shared 256 MiB, and offers could take a quarter more. The batch that attached kept the rest from being given up.

**Fix.** Each publisher has a share of the desk whatever the others hold, and its offers have a share of their own, of at most 1 MiB. [Bounds](../bounds.md#the-desk) has the options.

**Tests.** `one_member_cannot_fill_every_desk_and_stop_the_orders_of_others` and the two after it, in crates/tape/tests/rules/desks.rs. All three failed before the fix.
