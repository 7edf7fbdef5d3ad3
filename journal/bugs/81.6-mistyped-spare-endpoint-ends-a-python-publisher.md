# 81.6: A mistyped spare endpoint keeps a Python publisher from its good node

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**The promise.** The libraries reconnect by themselves.

**How it shows.** The second of two endpoints is a socket's path without `unix:`. The publisher takes the list, and works. After one lost connection, an order ends as `NotSent`, though the first node is healthy and a new publisher uses it.

**Cause.** Only `Target.dial` in `_connection.py` parses an endpoint. A reconnection begins with the next endpoint, whose `ValueError` ends `connect` before the others are tried. `Publisher._adopt` drops that error, and tries again in the same order.

**Fix.** Every client parses all its endpoints when it is made, and raises `ValueError` for a mistyped one, as the command does.

**Test.** `test_a_mistyped_spare_endpoint_is_refused_at_once` in `clients/python/tests/test_several_nodes.py`.
