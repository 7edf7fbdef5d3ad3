# 81.6: A mistyped spare endpoint keeps a Python publisher from its good node

A tester, a model, found it at 971e8a31 on real daemons. It is open.

**The promise.** The libraries reconnect by themselves.

**How it shows.** The second of two endpoints is a socket's path without `unix:`. The publisher takes the list, and works. After one lost connection, an order ends as `NotSent`, though the first node is healthy and a new publisher uses it.

**Cause.** Only `Target.dial` in `_connection.py` parses an endpoint. A reconnection begins with the next endpoint, whose `ValueError` ends `connect` before the others are tried. `Publisher._adopt` drops that error, and tries again in the same order.

**Test.** `tests/open_bugs/client_finds/mistyped-spare-endpoint-ends-a-python-publisher.py` shows it, and passes with `CONTROL=1`.
