#!/usr/bin/env python3
"""Bug 7.4: one order under a revoked key keeps the new holder's confirmed orders from a late node.

Node 2 is cut off while the signers revoke node 1's key, and the new holder starts on another host. The old
host then sends node 2 one order, under a venue file that lists only those two. The partition heals, and
node 2 takes up the revocation. CONTROL=1 leaves the old host off.
"""

import shutil
import time
from pathlib import Path

from rig import (
    CONTROL,
    Link,
    about,
    admit,
    apart,
    block,
    confirm,
    ec,
    end,
    kill,
    need,
    ready,
    replay,
    say,
    standing,
    start,
    status,
    until,
)


def enact(*changes):
    for change in changes:
        ec("venue", "propose", *change)
    ec("venue", "sign", "--provider-asked", "--accept-late")
    ec("venue", "submit")


def copy_config(n, new, venue):
    Path(f"{new}.toml").write_text(
        Path(f"{n}.toml")
        .read_text()
        .replace("venue.toml", venue)
        .replace(f"{n}.sock", f"{new}.sock")
        .replace(f"data{n}", f"data{new}")
    )


ec("venue", "new", "case")
for n in (1, 2, 3, 4, 5):
    admit(n)
    if n == 2:
        shutil.copy("venue.toml", "two.toml")
ec("venue", "signers", "--threshold", 1, "--pinned-only", "false", ec("keygen", "signer.key"))
enact(["founding"])
shutil.copy("venue.toml", "late.toml")
copy_config(2, 2, "late.toml")
start(1, 2, 3, 4, 5)
need(ready(1, 2, 3, 4, 5) and confirm(1, b"old holder"), "a confirmed order")
subscriber = Link(2, {})

kill(1)
block(apart([2], [3, 4, 5, 11]))
enact(["revoke", "n1", ec("keygen", "new.key")], ["move", "n1", "127.0.1.11:7400"])
copy_config(1, 11, "venue.toml")
Path("11.toml").write_text(Path("11.toml").read_text().replace('"1.key"', '"new.key"'))
start(11)
need(ready(11) and confirm(11, b"new holder"), "the new holder confirms an order")
if not CONTROL:
    time.sleep(2)
    copy_config(1, 21, "two.toml")
    start(21)
    need(
        until(lambda: status(21)["health"]["refusal"] is None, 20) and confirm(21, b"thief"),
        "the old host sends node 2 an order",
    )
    kill(21)

block()
need(
    until(
        lambda: (
            "roster 2"
            in ec("venue", "export", "--config", "2.toml", "--venue", "late.toml", f"{time.time()}.toml")
        ),
        30,
    ),
    "node 2 hears of the revocation",
)
need(ready(2) and confirm(11, b"new holder again"), "the new holder confirms another order")
subscriber.wait(lambda it: it[0] == "order" and it[4] == b"new holder again", 15)
say("node 2:", status(2)["health"], [it[0] for it in about(subscriber.seen, 1)])
at_2, at_3 = (standing(replay(n, 1)) for n in (2, 3))
end(at_2 != at_3, f"node 2 has {at_2}, and node 3 has {at_3}")
