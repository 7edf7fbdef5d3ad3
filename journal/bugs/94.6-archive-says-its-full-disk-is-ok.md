# 94.6: An archive says that its full disk is sound

A tester, a model, found this on real daemons.

- **Promise.** An archive gives `/health` and `/metrics` as a node does, and `disk_ok` tells whether the disk takes writes.
- **How it shows.** An archive whose disk is full, or fails its writes, says `"disk_ok":true`. Its `/metrics` has no `evencast_disk_ok`. The page does answer 503 once the archive is behind, and `status` names the true cause.
- **Cause.** crates/node/src/archive/mod.rs sets `disk_ok` only by whether blocks are missing.
- **Script.** A script, since replaced by the test below, showed it. Its control has a larger disk.

## State

It is fixed. An archive now remembers whether its last write and its last sync failed. `disk_ok` covers both, in `/health` and in `/metrics`. `an_archive_says_that_its_disk_is_full_until_it_has_room` in tests/operate/archive.rs failed before the fix. No test plays a failed sync at an archive's health.
