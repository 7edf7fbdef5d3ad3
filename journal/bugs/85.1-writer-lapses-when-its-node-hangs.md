# 85.1: A writer lapses when its node hangs, though its second node is well

A tester, a model, found it on real daemons. It came with [the new choice of endpoints](../choosing-an-endpoint.md), was in no release, and is fixed.

**The promise.** A writer moves at once to another node of its firm.

**How it showed.** A writer had two endpoints and the default lease of 1 s, and its node was paused. Its next order ended as fenced, in Python after 1.63 s, and in the command too. Release 0.4.0 confirmed that order after 0.70 s. If the node was killed instead, the order was confirmed.

**Cause.** The hung node had last called itself fit, so the writer sought a fit one. Every such search began with a rest of 1 s, which was meant for clients whose whole tape has stopped.

**Fix.** A client that distrusts its node searches at once.

**Test.** The tests whose names have `the_next_endpoint_is_dialled_at_once`.
