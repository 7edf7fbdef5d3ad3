# 81.7: Behind a proxy that fails over, a buy counts after its own cancel

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**The promise.** A trader's orders are published in the order of the calls, even through lost connections and restarts. The manual allows a proxy, and does not say that an endpoint must always lead to one node.

**How it shows.** A Python publisher has one endpoint, a TCP proxy that uses a second node while the first is down. The first node accepts `buy` and dies, so that order ends as unknown. The publisher sends `cancel` to the second node, which confirms it. The first node comes back. The tape then has `cancel` before `buy`, and both count. This is [60.10](60.10-a-publisher-that-moves-reorders.md) by another road.

**Cause.** `Ledger.follow` sees from the welcome that another node answers, and moves there once no order is open. But only a publisher that was given several endpoints signs the expiry that makes a move safe. By reading, the Rust ledger has the same rule.

**Fix.** A ledger stays bound to its node while any order that it left there could still get a place on the tape, even one that has ended as unknown. That ends with the order's expiry, or when the node confirms a later order. Meanwhile orders end as not sent, and the client says why.

**Cost.** If such an order has no expiry and its node never returns, that publisher never sends again. The trader must make a new one, and so knows that the turn is no longer kept. The other way was to sign an expiry on every order of every publisher. That would void accepted orders whenever a node is down for longer than their timeout, which breaks the promise Accepted.

**Test.** `a_publisher_follows_its_address_to_another_node_only_once_no_earlier_order_can_count`, in the ledger's tests of both libraries. It replaces a test that demanded the move.
