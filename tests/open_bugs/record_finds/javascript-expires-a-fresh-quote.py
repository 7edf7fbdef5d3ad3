#!/usr/bin/env python3
"""Bug 187.3: after a busy moment, a JavaScript writer's fresh quotes expire at once.

The program computes for 600 ms, well within its lease of 5 s. It then lets the event loop turn, and submits a
quote that is good for 300 ms. The venue's hold is about 12 ms. With CONTROL=1 it sleeps for those 600 ms.

Not in CI: it has not had 20 runs.
"""

from desk import javascript, open_venue, tcp, told, ws
from rig import CONTROL, end, say

import evencast  # isort: skip

SOURCE = """
const writer = await evencast.Writer.open("maker", given.url, { leaseMs: 5000 });
const [first, quotes] = [writer.number, []];
for (let round = 0; round < 20; round++) {
  await pause(Math.random() * 500);
  if (given.sleeps) await pause(600);
  else for (const until = performance.now() + 600; performance.now() < until; );
  await pause(5), await pause(5);
  const calledMs = Date.now();
  const outcome = await writer.submit(`${round}`, { expiresInMs: 300 }).then(() => "confirmed", String);
  quotes.push({ calledMs, outcome });
}
tell({ first, quotes });
process.exit(0);
"""

open_venue(4)
result, wronged = told(javascript(SOURCE, url=ws(1), sleeps=CONTROL)), []
for order in (order for block in evencast.Tape(tcp(1), start=result["first"]) for order in block.orders):
    if order.data:
        called_ms = result["quotes"][int(order.data)]["calledMs"]
        took_ms, life_ms = (round(it / 1e6 - called_ms) for it in (order.time_ns, order.expires_ns))
        if order.void and took_ms < 150:
            wronged.append(f"on the tape {took_ms} ms after the call, with an expiry of {life_ms} ms")
        if order.data == b"19":
            break
say(*wronged, sum(it["outcome"] == "confirmed" for it in result["quotes"]), "of 20 were confirmed")
end(wronged, f"{len(wronged)} quotes were void, though they took under half of their 300 ms")
