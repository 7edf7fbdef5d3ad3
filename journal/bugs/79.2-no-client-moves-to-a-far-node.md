# 79.2: No client moves from a node that is cut off to a far one

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**How it shows.** The second endpoint is at a round trip of 220 ms, and the first node is cut off. All four kinds of client stay there, in both libraries.

**Cause.** Each endpoint had 0.4 s for a greeting of two round trips, or three with TLS. The first to answer was taken, even if it was the one being left.

**Fix.** Both libraries have [one rule for each endpoint](../choosing-an-endpoint.md).

**Test.** `test_it_leaves_a_near_node_for_a_fit_one_across_the_world` in `clients/python/tests/test_endpoints.py`, at 300 ms with TLS.
