#!/usr/bin/env python3
"""Bug 204.4: a replay says `final` of orders that it then abandons, once their publisher is barred.

Node 2 signs two versions of an order, and node 3 has the one that loses, with many orders of its own behind
it. A slow subscriber then replays node 3's log. With CONTROL=1 node 2 loses its disk instead.

Not in CI: it has not been run 20 times.
"""

import json
import time

import second_version
from rig import (
    BINARY,
    CONTROL,
    WebLink,
    apart,
    block,
    confirm,
    ec,
    end,
    found,
    kill,
    need,
    publish,
    ready,
    say,
    sh,
    start,
    wipe,
)

# isort: split
import evencast


class Reader(WebLink):
    decode = staticmethod(json.loads)


def slow_replay(*requests):
    link, seen = Reader(3), []
    [link.write(it) for it in (*requests, {"type": "subscribe", "from": "beginning"})]
    while not any(it["type"] == "live" for it in seen):
        seen += link.read(10)
        time.sleep(0.2)
    return seen


def orders_after_moving():
    """A subscriber stops in the middle of its replay, and has 10 s to go on at node 1."""
    with evencast.Subscriber("unix:3.sock", start="beginning") as subscriber:
        for _ in zip(range(500), subscriber.orders(), strict=False):
            time.sleep(0.006)
        saved = subscriber.save()
    with evencast.Subscriber("unix:1.sock", start=saved) as subscriber:
        stop_at, count = time.time() + 10, 0
        while time.time() < stop_at:
            count += isinstance(subscriber.receive(0.3), evencast.Order)
    return count


found(4), ec("venue", "clerks", "n1"), ec("venue", "found"), start(1, 2, 3, 4)
need(ready(1, 2, 3, 4) and confirm(2, b"first"), "a start")
block(apart([1], [2, 3, 4])), time.sleep(0.2)
since = time.time_ns()
need(publish(2, b"version A", "accepted") and publish(2, b"unchanged", "accepted"), "two orders")
time.sleep(0.5)
sh(f"yes {'x' * 4000} | head -n 700 | {BINARY} publish --api unix:3.sock --rate 150 --wait accepted >told")
kill(2)
if CONTROL:
    wipe(2)
else:
    need(second_version.rewrite(2, since, lambda id_, it: (id_, it.replace(b" A", b" B"))), "a version")
block(apart([3, 4], [1, 2])), start(2), need(ready(2), "the cheat's start"), time.sleep(1)
block(), time.sleep(5), need(confirm(3, limit=30), "node 3's return")

final, is_false = 0, False
for it in slow_replay():
    final = it["cursor"].get("2", final) if it["type"] == "final" else final
    if it["type"] == "abandoned" and it["publisher"] == 2:
        say(it, "after `final` at", final)
        is_false |= it["from"] < final
copies = [
    it.get("repeat", False) for it in slow_replay({"type": "bookmark"}) if it.get("text") == "unchanged"
]
say("with a bookmark, the copies of one order have `repeat`:", copies)
say("a subscriber that moves to node 1 gets so many more orders:", more := orders_after_moving())
end(is_false or copies.count(False) > 1 or not more, f"an abandoned order was called final: {is_false}")
