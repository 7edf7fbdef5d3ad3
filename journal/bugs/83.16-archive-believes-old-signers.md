# 83.16: An archive believes the signers' old keys (a limit)

A model that read [an earlier account](../archive.md) found that it had no number.

**How it shows.** An archive cannot guard against a thief who has the signers' old keys.

**Cause.** It has only the signatures to go by.

**Fix.** Before it takes a roster from one source, an archive asks the others for theirs. If two have signed rosters that contradict each other, it takes neither, and `status` asks for a venue file that its operator trusts.

**Cost.** Such a thief, with one source, can now stop the archive until it has that file.

**Tests.** `an_archive_takes_no_roster_that_another_source_contradicts` in `tests/operate`, and the one after it, which is expected to fail.

## State

It is fixed if any honest source answers. No fix is possible otherwise. The archive then has the same files and messages as if the signers had never been replaced, and had signed that roster themselves.
