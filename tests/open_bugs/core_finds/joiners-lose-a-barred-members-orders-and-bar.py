#!/usr/bin/env python3
"""Bug 19.8: members that join together never get a barred member's orders, and many of them lift its bar.

In a venue of five, member 1 equivocates and is barred. All four peers hold its confirmed orders. Its key is
revoked, and five members then join together. With JOIN=10 ten do, and member 1 then starts on its new key
and a new disk. CONTROL=1 has them join one at a time.

Not in CI: its set-up has not had 20 runs.
"""

import os
import time

from rig import (
    CONTROL,
    admit,
    apart,
    block,
    confirm,
    ec,
    end,
    found,
    kill,
    need,
    ready,
    replay,
    say,
    shows,
    sign_two_versions,
    start,
    start_on_version,
    status,
    until,
    wipe,
)


def barring(some):
    return [n for n in some if status(n)["members_barred"]]


founders, joiners = [2, 3, 4, 5], list(range(6, 6 + int(os.environ.get("JOIN", 5))))
found(5)
start(1, *founders)
need(ready(1, *founders) and confirm(1), "a confirmed order")
false, true = sign_two_versions(5)
block(apart([1, 5], [2, 3, 4])), start_on_version(false)
need(until(lambda: len(replay(5, 1)) == len(replay(1, 1)), 20), "node 5 takes one version")
kill(1), block(apart([5], [1, 2, 3, 4])), start_on_version(true)
need(ready(1) and confirm(1, b"confirmed"), "the other is confirmed")
kill(1), block()
need(until(lambda: barring(founders) == founders and shows(5, b"confirmed"), 20), "member 1 is barred")
ec("venue", "revoke", "n1", ec("keygen", "new.key")), os.rename("new.key", "1.key"), time.sleep(2)
for group in [[n] for n in joiners] if CONTROL else [joiners]:
    [admit(n) for n in group], start(*group), ready(*group)
peers = founders + joiners
until(lambda: all(shows(n, b"confirmed") for n in peers) or time.sleep(1), 20)
say("the nodes", barring(peers), "bar member 1, and", [n for n in peers if shows(n, b"confirmed")], "have it")
wipe(1), start(1), ready(1, limit=5)
is_back = bool(confirm(1, b"back", 3))
time.sleep(3)
lacking = [n for n in peers if not shows(n, b"confirmed")]
end(lacking or is_back, f"the nodes {lacking} lack the confirmed order; member 1 trades again: {is_back}")
