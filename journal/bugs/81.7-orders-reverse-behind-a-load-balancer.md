# 81.7: Behind a proxy that fails over, a buy counts after its own cancel

A tester, a model, found it at 971e8a31 on real daemons. It is open.

**The promise.** A trader's orders are published in the order of the calls, even through lost connections and restarts. The manual allows a proxy, and does not say that an endpoint must always lead to one node.

**How it shows.** A Python publisher has one endpoint, a TCP proxy that uses a second node while the first is down. The first node accepts `buy` and dies, so that order ends as unknown. The publisher sends `cancel` to the second node, which confirms it. The first node comes back. The tape then has `cancel` before `buy`, and both count. This is [60.10](60.10-a-publisher-that-moves-reorders.md) by another road.

**Cause.** `Ledger.follow` sees from the welcome that another node answers, and moves there once no order is open. But only a publisher that was given several endpoints signs the expiry that makes a move safe. By reading, the Rust ledger has the same rule.

**Test.** `tests/open_bugs/client_finds/orders-reverse-behind-a-load-balancer.py` shows it, and passes with `CONTROL=1`.
