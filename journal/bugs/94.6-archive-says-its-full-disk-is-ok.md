# 94.6: An archive says that its full disk is sound (open)

A tester, a model, found this on real daemons.

- **Promise.** An archive gives `/health` and `/metrics` as a node does, and `disk_ok` tells whether the disk takes writes.
- **How it shows.** An archive whose disk is full, or fails its writes, says `"disk_ok":true`. Its `/metrics` has no `evencast_disk_ok`. The page does answer 503 once the archive is behind, and `status` names the true cause.
- **Cause.** crates/node/src/archive/mod.rs sets `disk_ok` only by whether blocks are missing.
- **Script.** tests/open_bugs/operator_finds/archive-says-its-full-disk-is-ok.py shows it. Its control has a larger disk.

## State

It is open, and no fix has been tried. The script and its control each held in 20 runs of 20.
