# 13.6: Any user of the host can keep the node from starting, and block a revocation

The third tester of the operator's tools, a model, found it. Its grade is Hole.

## The promise

docs/running-a-node.md has traders share the node's host as users of their own, with no power over its files. docs/posts.md says that `posts revoke`
stops a post's batches within a second.

## How it shows

A user with no rights, who is not even in the node's group, runs `flock -s /etc/evencast sleep 1000`. In a venue with signers, the node then hangs at
its next start, and logs nothing. Root's `posts revoke` hangs too, with no message. That was seen with real users, and the script holds the same lock
through a descriptor that can only read. By reading, `venue submit`, `rekey --finish` and the unit's `ExecStartPre` wait in the same way, and an
operator's own command that is suspended has the same effect.

## The cause

`lock_directory_of` in crates/config/src/file.rs locks the directory itself, which takes only the right to list it, and waits with no limit.
`VenueWatch::update_own_entry` in crates/node/src/venue_watch.rs takes that lock at every start, even if it has nothing to write.

## The fix

The lock is now on a file, `.evencast.lock`, which only those who may write in the directory can open. It is there only while a command runs. The node takes it only if it has something to write, and never
waits for it. `venue export` does not take it for a file that is up to date. A new list of what a signer has signed is private too, since it is also locked.

Giving up after a while would have left a revocation blocked. The tests are in crates/config/src/lock.rs.
