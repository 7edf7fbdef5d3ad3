# 83.15: A flood of handshakes delays confirmations (open, no test in CI)

A model that read [an earlier account](../tokens-and-tls.md) found that it had no number. It was not run again.

**How it shows.** A flood of TLS handshakes delays confirmations, and a post's status page has neither TLS nor tokens.

**Cause.** Handshakes run on the thread that serves clients.

No fix has been tried since, and no test is expected to fail for it.
