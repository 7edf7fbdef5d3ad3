#!/usr/bin/env python3
"""Bug 187.1: a subscriber that began from now gets none of a firm's orders while one of its nodes is down.

Node 1 loses its link, and takes one more plain order. Subscribers in all three libraries then begin there,
from now, and are shown nothing. Node 1 dies, and they move to node 3. A writer then opens at node 2, which is
of the same firm. With CONTROL=1 the subscribers begin before that plain order, and so are shown it.

Not in CI: it has not had 20 runs.
"""

import subprocess
import threading
import time
from pathlib import Path

from desk import javascript, open_venue, tcp, told, ws
from rig import BINARY, CONTROL, apart, block, end, kill, need, publish, say

import evencast  # isort: skip

WAIT_S = 15
SOURCE = """
await new Promise((go) => tell("loaded") ?? process.stdin.once("data", go));
const subscriber = await evencast.Subscriber.connect(given.urls);
tell("ready");
process.stdin.on("end", () => process.exit(0));
for await (const order of subscriber.orders()) tell(order.text);
"""


def strand_an_order():
    block(apart([1], range(2, 7)))
    need(publish(1, b"stranded", "accepted")[0] == "accepted", "an order that only node 1 holds")
    time.sleep(0.05)


open_venue(6, clerks=(3, 4, 5, 6), firm=(1, 2))
told(program := javascript(SOURCE, urls=[ws(1), ws(3)]))
CONTROL or strand_an_order()
program.stdin.write("\n"), program.stdin.flush()
words = "subscribe", "--api", f"{tcp(1)},{tcp(3)}", "--cursor", "place.json", "--output", "shown.jsonl"
command = subprocess.Popen([BINARY, *words])
subscriber, shown = evencast.Subscriber([tcp(1), tcp(3)]), []
threading.Thread(target=lambda: [shown.append(it.data) for it in subscriber.orders()], daemon=True).start()
told(program), time.sleep(0.1)
CONTROL and strand_an_order()
kill(1)
with evencast.Writer("maker", tcp(2), lease_s=10) as writer:
    writer.publish(b"later")
time.sleep(WAIT_S)
has_it = {
    "Python": b"later" in shown,
    "the command": "later" in Path("shown.jsonl").read_text(),
    "JavaScript": "later" in program.communicate()[0],
}
say(f"{WAIT_S} s after the writer's order was confirmed, these have it:", has_it)
end(not all(has_it.values()), "every subscriber must get a confirmed order")
