# 83.13: A false clerk fills the memory of the others (open, no test in CI)

A model that read [an earlier account](../tape-clerk-runtime.md) found that it had no number. It was not run again.

**How it shows.** A false clerk can make every other clerk hold 18 proposals of 16 MB in memory.

**Cause.** Proposals are limited by their number and size, and not by the bytes from one clerk.

No fix has been tried since, and no test is expected to fail for it.
