# 105.3: After a pause of its node, a reader from now starts in the past

A tester, a model, left it as [a lead](98-leads.md). The reader was told `too_old`, a second after a pause in which the peers' tapes had wrapped.

**Cause.** The fix of [79.4](79.4-reader-from-now-starts-in-the-past.md) covered only a start. After a pause, the node again took the end of its own tape for the present.

**Fix.** After a pause of over a second, such a reader waits until the tape has a block that ended since. It waits for 5 s at most, since the tape may have stopped.

**Test.** `test_nor_by_one_that_has_just_been_paused` in `clients/python/tests/test_tape.py`.

## State

It is fixed.
