# 60.4: A reader waits at an archive that has lost its source

A tester, a model, found it at e6427c91 on real daemons, working from the manual. No order is lost, but an engine stalls while the venue trades.

**How it shows.** Give a reader an archive and a healthy node, and kill the archive's source. Python's `Tape` and `evencast tape` both stay at the archive, and say that the tape has stopped. An engine that lists a node and then an archive, as the manual suggests, is at the archive after any restart of that node. `clients/python/tests/test_every_reader.py` shows it.

**Likely cause.** A reader leaves only on a `health` that is unfit, and not on `tape_stopped`.

**Fixed.** A reader with several endpoints now moves on after four heartbeats with no block, whatever its node's health says.
