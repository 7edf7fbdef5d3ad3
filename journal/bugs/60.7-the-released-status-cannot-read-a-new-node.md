# 60.7: The released `status` and `peers` cannot read a new node

A tester, a model, found it at e6427c91 on real daemons, working from the manual. No order is lost.

**How it shows.** Run 8dbe794's commands against a node of this release. `status` fails with "missing field `openings_refused`", also with `--json`, and `peers` with "missing field `witness`". So a trader's host that waits for `evencast status` before it trades waits for ever. The changelog names the renamed field and the metric, but not that these commands stop working.

8dbe794's `publish`, `subscribe`, `fairness`, `batch` and `verify`, and its Python `Publisher` and `Subscriber`, all work. Its `subscribe` shows expired and fenced orders with no mark.

**Settled as an upgrade step.** The changelog now says to upgrade the command on traders' hosts too.
