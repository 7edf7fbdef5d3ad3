#!/usr/bin/env python3
"""Bug 187.6: a JavaScript subscriber is never told the health of a node that it has just connected to.

Node 1 is cut off. A subscriber that connects to it alone is told `live`, and not that it is cut off. One that
moves from it to node 2 keeps `cut_off` as its last word. With CONTROL=1 they are Python's subscribers.

Not in CI: it has not had 20 runs.
"""

import time

from desk import javascript, open_venue, tcp, told, ws
from rig import CONTROL, apart, block, end, need, say, status, until

import evencast  # isort: skip

SOURCE = """
const [subscriber, said] = [await evencast.Subscriber.connect(given.urls), []];
tell("ready");
setTimeout(() => subscriber.close(), 10_000);
for await (const it of subscriber) if (it.type === "health") said.push(it.cut_off);
tell(said), process.exit(0);
"""


def subscribe(*some):
    """Returns a function that gives `cut_off` of each health that the subscriber was told."""
    if not CONTROL:
        told(program := javascript(SOURCE, urls=[ws(n) for n in some]))
        return lambda: told(program)
    subscriber = evencast.Subscriber([tcp(n) for n in some])

    def read():
        events, stop_at = [], time.time() + 5
        while time.time() < stop_at:
            events.append(subscriber.receive(0.1))
        return [it.cut_off for it in events if isinstance(it, evencast.Health)]

    return read


open_venue(5), time.sleep(3)
mover = subscribe(1, 2)
block(apart([1], range(2, 6)))
need(until(lambda: status(1)["health"]["cut_off"], 5), "a node that is cut off")
moved = mover()
newcomer = subscribe(1)()
say(f"`cut_off` as told to the one that moved: {moved}, and to the newcomer at node 1: {newcomer}")
end(moved[-1:] == [True] or True not in newcomer, "each must know whether its node is cut off")
