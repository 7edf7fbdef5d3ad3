# 68.2: A prompt replay is cut off as `slow_reader`

[The final check](../final-check-with-the-tape.md), by a model, found it at 891fc32b, on seed 68001. Its grade is Promise, and it is open.

**The promise.** A node disconnects a subscriber that stays behind for 5 s.

**How it showed.** After the last fault, a plain binary client replayed a node's log from the beginning. The node closed it after 0.8 s, and logged "cut off a client that read too slowly". That log wrapped at 16 MiB, and its old segments had been damaged. It happened once in 30 minutes.

**The cause** is not proven. `Subscription::feed` in `crates/api` gives that reason both when a segment is retired under a replay, and when a batch that the replay looks ahead to cannot be read.

The libraries resume from their cursors, and miss nothing.
