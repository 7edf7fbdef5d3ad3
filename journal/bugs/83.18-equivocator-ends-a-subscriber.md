# 83.18: A publisher with two histories can end a subscriber (open, no test in CI)

A model that read [an earlier account](../positions.md) found that it had no number. It was not run again.

**How it shows.** A publisher that signs two histories can get a subscriber refused as `diverged`.

**Cause.** The subscriber's cursor names one history, and the node at which it resumes holds the other.

No fix has been tried since, and no test is expected to fail for it.
