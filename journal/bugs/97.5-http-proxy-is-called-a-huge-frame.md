# 97.5: At an HTTP proxy, `evencast publish` blames a frame of 1.3 GB

A tester, a model, left this as [a lead](94-leads.md).

**Cause.** The proxy answers the binary stream with an HTTP error, and the client read the letters `HTTP` as a length.

**Fix.** The Rust client, and so each command, now says that an HTTP server answered, and that a proxy must pass TCP on.

## State

It is fixed. The test is `an_http_answer_is_not_taken_for_a_huge_frame` in crates/client/tests/encodings.rs, which fails without the fix.
