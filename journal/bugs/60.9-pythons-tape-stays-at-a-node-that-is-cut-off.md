# 60.9: Python's `Tape` stays at a node that was already cut off

A tester, a model, found it at e6427c91 on real daemons, working from the manual. No order is lost, but an engine stalls while its second node is healthy.

**How it shows.** Cut node `a` off, or remove it from the roster, and then open `Tape([a, b])`. It gets only `TapeStopped`. `evencast tape` moves within about a second, as do the other clients. `clients/python/tests/test_every_reader.py` shows it.

**Likely cause.** `Tape.__init__` drops every message before `Taping`, and so the node's first `Health`.

**Fixed** with [60.4](60.4-a-reader-waits-at-a-stalled-archive.md).
