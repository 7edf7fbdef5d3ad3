# 98.2: A mirror that 0.4.0 has left stale lets a start pass over unread orders

A tester, a model, found this on real daemons, while it tested [the mirror](../mirror-of-own-orders.md). It is new.

- **Promise.** An accepted order reaches every subscriber unless its publisher loses its disk. A node that cannot read its own unconfirmed orders refuses to start. The changelog lets a node go back to 0.4.0.
- **How it shows.** A node is upgraded, and goes back to 0.4.0. There it accepts an order that reaches no peer. It is upgraded again, and its last segment cannot be read for the first 8 s. The node starts, and confirms new orders, but a peer's replay lacks the accepted one.
- **Cause.** Release 0.4.0 leaves the file `unconfirmed` as it was. `Mirrored::read` calls any sound file whole, so `recover` believes that no segment holds a sole copy. It gives up what it cannot read after 3 s, where it would have waited for a minute and then refused.
- **Script.** The tester's script showed it in 2 of 2 runs. Its control, which has no first upgrade, passed in its one run, and so did b88321ad.

## The fix

The mirror's author had thought of this case, and had wrongly assumed that no node goes back. The file `ages` now says whether the process that wrote it kept the mirror. Release 0.4.0 writes zeros there, and a start then waits and refuses as it did before the mirror.
`a_mirror_is_not_trusted_once_a_release_that_keeps_none_has_run` in `crates/store/src/tests/mirror.rs` failed without that.

That left a run of 0.4.0 that crashed before it first saved `ages`, after 2 s. It seemed to leave no sign outside the unreadable segment. But that release deletes `ages` at its start, if the file's last sample lies past the log's end. So the mark is now such a sample, and a mirror with no `ages` is not trusted. The same test now plays that start.

**Cost.** After a return to 0.4.0, every record counts as new for 90 s. A node that has lost `ages`, and cannot read a segment either, refuses to start.

## State

It is fixed.
