# 55.5: A disk that is full for two seconds costs a node its old blocks

[The tape's long record](../tape-record.md), by a model, found it. Its grade is Loss, and it is fixed.

**How it shows.** A new disk is full for 1.7 s while it fetches the tape. Its reader is told `too_old` for 476 blocks, in a venue whose tapes never wrap. An earlier record showed the same, and we then blamed the judge.

**Cause.** The tape gave up its oldest segment at the first failed write, and another each second. Retired blocks are never fetched again.

**Fix.** It gives up none until the disk has been full for 10 s. The record's disks are full for at most 4 s, so it says nothing about longer ones. Those still cost blocks, by design, because the log needs the room more.

**Test.** Only the record's TooOld.
