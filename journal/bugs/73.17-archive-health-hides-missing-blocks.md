# 73.17: An archive's `/health` hides missing blocks

A tester, a model, found it on real daemons at 971e8a31. It is fixed.

**How it showed.** `status` said MISSING and exited with 3, while `/health` answered 200.

**Cause.** Only the command looked at the missing blocks.

**Fix.** An archive that misses blocks says `disk_ok: false`, so `/health` answers 503. `caught_up` still speaks only of the tape's end.

**Test.** `an_archive_outlasts_the_nodes_retention_and_fetches_what_it_lacks_from_another` in `tests/operate/archive.rs`.
