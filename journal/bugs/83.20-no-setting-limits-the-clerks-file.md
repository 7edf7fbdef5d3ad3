# 83.20: No setting limits the clerk's file (open, no test in CI)

A model that read [an earlier account](../tape-clerk-disk.md) found that it had no number. It was not run again.

**How it shows.** No setting limits a clerk's file, so it can outgrow a small log's limit.

**Cause.** It was once 19 MiB beside a log of 8 MiB. Its own bound has been tightened since.

No fix has been tried since, and no test is expected to fail for it.
