# 49.1: A clerk with a new disk never gets the blocks from between two removals

[The tape's long record](../tape-record.md), by a model, found it at 388d33c0. Its grade is Stall, and it is fixed.

**How it shows.** Clerk 1 of five is cut off while clerks 5 and 4 are removed, 4 s apart. It returns on a new disk, and fetches the tape only as far as the first removal.
The tape needs all three remaining clerks, so it stops. `status` blames a lack of clerks, though all three run and hear each other.

**Cause.** The blocks from between the removals had a quorum under the middle roster, and the late node judged them under the last.

**Fix.** Since c97c039a, a certificate that any roster allowed is valid for good. The steps above stalled real daemons before that commit, and do not after it. No test in CI plays them.
