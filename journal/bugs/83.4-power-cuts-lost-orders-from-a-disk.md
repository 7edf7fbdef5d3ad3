# 83.4: Power cuts lost a few orders from one disk (open, no test in CI)

A model that read [an earlier account](../mending-the-log.md) found that it had no number. It was not run again.

**How it shows.** Before the tape confirmed orders, 4 of 13 runs with power cuts lost two or three orders from one disk. The test rig is the likely cause, but that is not proven.

**Cause.** It was never traced. Later runs lost nothing, and the log's files have since been [rewritten](../durable-file.md).

No fix has been tried since, and no test is expected to fail for it.
