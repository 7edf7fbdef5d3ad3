# 68.2: A prompt replay is cut off as `slow_reader`

[The final check](../final-check-with-the-tape.md), by a model, found it at 891fc32b, on seed 68001. Its grade is Promise, and it is fixed.

**The promise.** A node disconnects a subscriber that stays behind for 5 s.

**How it showed.** After the last fault, a plain binary client replayed a node's log from the beginning. The node closed it after 0.8 s, and logged "cut off a client that read too slowly". That log wrapped at 16 MiB, and its old segments had been damaged. It happened once in 30 minutes.

**The cause** is not proven. `Subscription::feed` in `crates/api` gives that reason both when a segment is retired under a replay, and when a batch that the replay looks ahead to cannot be read.

The libraries resume from their cursors, and miss nothing.

**Fix.** The replay had read about one segment, and the node had fetched those orders 95 s before, so retention had just become free to take them. A replay that retention overtakes now gets a `gap`, and goes on.

**Test.** `a_replay_that_retention_overtakes_is_told_of_the_gap_and_goes_on` in `crates/api/tests/server/subscribing.rs`.

**The look ahead.** A replay read each batch that it looks ahead to twice: once to see that it could, and again as it told of the records. A failure between the two closed the connection. `Feed::sift` now does all that reading once, before anything is told, and a failure holds the replay until the next tick. `a_replay_is_not_cut_off_whenever_the_disk_fails` in `crates/api/tests/server/damage.rs` shows it.

## State

Both causes are fixed. No path closes a replay as `slow_reader` unless its socket stays full.
