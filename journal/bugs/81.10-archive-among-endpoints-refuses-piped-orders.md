# 81.10: An archive among the endpoints costs orders, and keeps a writer from opening

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**The promise.** The manual tells a reader to list a node and then an archive, and `EVENCAST_API` gives that list to every client. The command reconnects by itself, and waits out passing refusals.

**How it shows.** `evencast publish --rate 3` sends 12 lines, and its connection to the healthy node is cut once. Three lines in the middle are refused as `read_only`, and the later ones are confirmed. `evencast publish --writer` with the same list does not open at all. With the archive down, both work. This is what the fix of [60.5](60.5-an-archive-among-the-endpoints-ends-other-clients.md) left.

**Cause.** Only a publisher's first connection passes over an archive. A later one stays for a second and sends its orders there, and `read_only` is final. `firm_of` in `publisher/writer.rs` takes one endpoint's `tape_only` as final for all.

**Fix.** An archive's greeting is that endpoint's final answer to any client that needs a node, on every connection. It speaks for no other endpoint. That is part of [one rule for each endpoint](../choosing-an-endpoint.md).

**Test.** `test_no_order_goes_to_an_archive_however_far_the_node_is` in `clients/python/tests/test_endpoints.py`.
