# 83.10: A reused id is told `confirmed` (a limit)

A model that read [an earlier account](../steady-clocks.md) found that it had no number.

**How it shows.** For 90 s after a node starts, an order that reuses an old id with the same bytes can be told `confirmed`, and not be published.

**Cause.** The node cannot tell it from a retry. The manual forbids such reuse.

**Why no fix is possible.** In one history, every node stops for a second, and their clocks are set an hour ahead. In another, they stop for an hour. After a reboot the nodes have the same disks and the same clocks in both, and get the same frame. The first is promised its number, and no promise may rest on the time of day.

**The attempt.** [3.3](3.3-confirmed-but-never-published.md) built the other choice, and refused such an order by its batch's instant. That broke the promise, as bug 20.1, and was undone. `test_a_repeat_gets_its_number_though_the_node_restarts_with_its_clock_ahead` holds that side.

The answer is true of the tape: that id and those bytes are on it, under that number.

**Test.** `an_id_from_before_a_long_stop_is_known_to_be_old` in `crates/proto/tests/venue/confirmations.rs` is expected to fail.

## State

A real attempt failed, and no fix is possible.
