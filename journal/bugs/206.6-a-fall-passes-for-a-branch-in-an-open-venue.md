# 206.6: A route that shortens passes for an ECMP branch in an open venue (open)

A model found it while it mended [201.1](201.1-a-fall-makes-honest-peers-late.md), since both estimators share the gauge. It was shown on the gauge alone, and in no venue.

**How it would show.** Three routes that shorten within their first few samples make a sender take that fall off every route that it has sampled little. Those peers are late until it has sampled them more.

**The attempt.** The fix of 201.1 mends it too. With its first form, the survey's own tests passed, and with its last, the tests on real routers. But it moves the probes of every open venue, and there was no time to run their attacks, many of which rest on a seed. So `Gauge::sample` keeps the old rule. What is left to do is to delete `doubts_falls`, and run tests/attacks.

**Test.** `surveyed_routes_that_have_shortened_show_no_branch` is expected to fail.
