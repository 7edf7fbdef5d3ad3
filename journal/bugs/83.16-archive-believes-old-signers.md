# 83.16: An archive believes the signers' old keys (open, no test in CI)

A model that read [an earlier account](../archive.md) found that it had no number. It was not run again.

**How it shows.** An archive cannot guard against a thief who has the signers' old keys.

**Cause.** It has only the signatures to go by.

No fix has been tried since, and no test is expected to fail for it.
