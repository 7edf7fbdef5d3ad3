# 55.9: A node exits if its disk fails for a moment while it starts (open, no test in CI)

[The tape's long record](../tape-record.md), by a model, found it at 70690aff, and twice before. Its grade is Crash, and it is fixed.

The node said that it could not open its log, and exited with 1. The packaged service would have started it again. It now tries for 10 s by itself, which `tests/record/ailing_start.py` shows.
