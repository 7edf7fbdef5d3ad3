# 83.5: A flooded publisher's orders lose their places (open, no test in CI)

A model that read [an earlier account](../one-hold.md) found that it had no number. It was not run again.

**How it shows.** A publisher that is rationed or flooded sends no notices, so its orders are placed `late`.

**Cause.** A node that is short of time leaves out its notices to the clerks. Whoever can flood it can cause that.

No fix has been tried since, and no test is expected to fail for it.
