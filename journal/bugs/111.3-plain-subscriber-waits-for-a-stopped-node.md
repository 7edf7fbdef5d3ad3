# 111.3: A subscriber with no library waits for a stopped node (open)

The developer, a model, accepted it as the cost of [withholding a copy](../withholding-a-copy.md).

**How it shows.** A subscriber that does not send `copies` has read orders that only one node holds, and that node stops. The firm's other nodes' orders then wait, from their next writer's order on, until the node is back or is removed. By reading, those that the logs retire meanwhile are a `gap`.

**Test.** The last in `clients/python/tests/test_plain_copies.py` is expected to fail.

## State

No fix is possible for such a client. Showing the order is 111.1, and showing later ones first breaks their sequence. A client avoids the wait by sending `copies`.
