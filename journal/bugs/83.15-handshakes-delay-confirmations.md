# 83.15: A flood of handshakes delays confirmations

A model that read [an earlier account](../tokens-and-tls.md) found that it had no number.

**How it shows.** A flood of TLS handshakes delays confirmations, and a post's status page has neither TLS nor tokens.

**Cause.** Handshakes run on the thread that serves clients.

**Fix.** A turn of that thread begins no more handshakes once they have taken 250 µs. A client that is in so waits for that and one handshake in each turn, and not for all. A thread for handshakes would save that too, but would need its own limits and its own shedding of strangers.

**Test.** `a_client_that_is_in_does_not_wait_for_a_flood_of_handshakes` in `crates/api/tests/server/access.rs` counts the handshakes that come before a trader's answer.

**A post's page** breaks no promise. It is on loopback by default, and a post refuses any other address without a credential. That credential opens only counters, and no order or key. TLS for it would be a new feature.

## State

The flood is fixed. The page is no bug, and was not changed.
