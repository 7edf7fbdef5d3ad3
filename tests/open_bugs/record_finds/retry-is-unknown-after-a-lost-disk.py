#!/usr/bin/env python3
"""Bug 74.9: after a lost disk, a retry of a quote is unknown, though peers still hold its block.

The nodes retain 1 MiB, and 16 MB of orders follow the quote. The tape is over a minute long, so the new disk
leaps to its end. With CONTROL=1 the tape is short, and the new disk fetches all of it.

Not in CI: it takes 90 s, and shows in only some runs.
"""

import time

from rig import CONTROL, admit, ec, end, kill, need, ready, start, wipe

import evencast  # isort: skip

ec("venue", "new", "case")
for n in 1, 2, 3, 4:
    admit(n, mib=1)
ec("venue", "found"), start(1, 2, 3, 4, EVENCAST_FOUND="1"), need(ready(1, 2, 3, 4, limit=90), "a start")
with evencast.Writer("idle", "unix:3.sock", lease_s=10) as writer:
    for _ in range(0 if CONTROL else 3750):
        writer.submit(b""), time.sleep(0.02)
with evencast.Publisher("unix:1.sock") as publisher:
    quote = publisher.submit(b"quote", expires_in_s=20)
    number, began = quote.confirmed(), time.time()
with evencast.Publisher("unix:2.sock") as publisher:
    for _ in range(20):
        [it.confirmed() for it in [publisher.submit(bytes(4000)) for _ in range(200)]]
kill(1), wipe(1), start(1), need(ready(1) and time.time() < began + 60, "a prompt start on an empty disk")
with evencast.Publisher("unix:1.sock") as publisher:
    try:
        told = publisher.publish(b"quote", retry_of=quote.id)
    except evencast.OutcomeUnknown as error:
        told = error
end(told != number, f"the quote was confirmed as {number}, and its retry is told: {told}")
