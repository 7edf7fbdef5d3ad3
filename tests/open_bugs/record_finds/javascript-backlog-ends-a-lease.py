#!/usr/bin/env python3
"""Bug 187.2: a JavaScript program that reads a backlog loses its writer's lease, though it never blocks.

As in the library's README, the program connects a subscriber, opens a writer, and then reads in a loop that
only counts. The writer is a standby, which takes over after 15 s at 10,000 orders a second. With CONTROL=1
the loop gives way to the event loop after every 100 orders.

Not in CI: it has not had 20 runs.
"""

import subprocess
from pathlib import Path

from desk import javascript, open_venue, tcp, told, ws
from rig import BINARY, CONTROL, end, need, say

import evencast  # isort: skip

ORDERS = 150_000
SOURCE = """
const subscriber = await evencast.Subscriber.connect(given.url);
tell("ready");
const writer = await evencast.Writer.open("maker", given.url, { standby: true });
await writer.submit("first quote");
let [count, last, longest] = [0, performance.now(), 0];
setInterval(() => ([last, longest] = [performance.now(), Math.max(longest, performance.now() - last)]), 10);
for await (const order of subscriber.orders()) {
  if (order.text === "first quote") break;
  if (++count % 100 === 0 && given.givesWay) await new Promise(setImmediate);
}
const outcome = await writer.submit("second quote").then(() => "confirmed", String);
tell({ count, outcome, longestWaitOfATimerMs: Math.round(longest) });
process.exit(0);
"""

open_venue(4)
Path("orders").write_text("".join(f"buy 10 BTC at {it}\n" for it in range(ORDERS)))
with evencast.Writer("maker", tcp(1), lease_s=3), open("orders") as orders:
    told(program := javascript(SOURCE, url=ws(1), givesWay=CONTROL))
    words = "publish", "--api", tcp(2), "--rate", "10000"
    done = subprocess.run([BINARY, *words], stdin=orders, stdout=subprocess.DEVNULL)
    need(done.returncode == 0, "the load")
say(result := told(program))
end(result["outcome"] != "confirmed", "the writer must keep its lease while its program reads")
