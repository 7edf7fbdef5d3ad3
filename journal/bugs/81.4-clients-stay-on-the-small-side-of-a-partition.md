# 81.4: Clients stay at a node that a partition has cut off from every clerk

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**The promise.** A client with several endpoints moves to the next when its node is down or cut off.

**How it shows.** Seven nodes split into three and four, and the four are the clerks. A client has one endpoint on each side, and the large side goes on confirming. After 8 s, and in one run after 70 s, the orders of a Python publisher and of a new `evencast publish` still end as unknown. A Python subscriber gets none of the large side's orders. The first node's health has no refusal, and says `caught_up`, not `cut_off` and not `confirming`.

**Cause.** A node is `cut_off` only while it reaches under a third of the venue. `Health._is_unfit` in Python and `Health::is_unfit` in Rust do not look at `confirming`. A reader of the tape and a writer go by whether blocks come, but a publisher and a subscriber have no such rule.

**Fix.** A node that is not confirming ranks below one that is. Its clients look for a better one, and keep their connection until they have found it, so nobody moves when the whole tape stops. That is part of [one rule for each endpoint](../choosing-an-endpoint.md).

**Test.** `test_it_leaves_a_near_node_for_a_fit_one_across_the_world` in `clients/python/tests/test_endpoints.py`, with `stalled`.
