#!/usr/bin/env python3
"""Bug 93.1: a clerk that was long away cannot rejoin a stopped tape once another has changed its key.

Clerk 4 of four is down while the tapes wrap. Clerk 3 dies and is removed, and clerk 2 changes its key.
Clerk 4 then returns, so every clerk runs. CONTROL=1 leaves the old key in the roster.
"""

import time

from rig import CONTROL, Link, admit, confirm, ec, end, need, new_id, ready, start, status, stop


def enact(request):
    ec("venue", "propose", "requests", request)
    ec("venue", "sign", "--key", "venue.toml.key", "--accept-late"), ec("venue", "submit"), time.sleep(2.5)


ec("venue", "new", "case"), [admit(n, mib=4) for n in (1, 2, 3, 4)], ec("venue", "found")
start(1, 2, 3, 4), need(ready(1, 2, 3, 4) and confirm(4), "a first order"), stop(4)
left_at = status(1)["tape"]["next"]
while any(status(n)["tape"]["first"] <= left_at for n in (1, 2, 3)):
    link = Link(1)
    [link.send(new_id(), bytes(4000)) for _ in range(30)], need(confirm(1), "an order without clerk 4")
stop(3), ec("venue", "remove", "n3")
ec("venue", "rekey", "--config", "2.toml"), enact("n2-rekey.request")
ec("venue", "rekey", "--config", "2.toml", "--finish"), stop(2), start(2)
CONTROL or enact("n2-rekey-finish.request")
start(4)
works = ready(1, 2, 4, limit=20) and confirm(1)
ends = {n: status(n)["tape"]["next"] for n in (1, 2, 4)}
end(not works, f"an order was confirmed: {bool(works)}; the nodes' tapes end at {ends}")
