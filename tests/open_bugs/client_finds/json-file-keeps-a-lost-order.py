#!/usr/bin/env python3
"""Bug 33.3: after a crash, a `--json` file can keep a lost order with no `abandoned` line behind it.

`subscribe --json --cursor >> FILE` prints an unconfirmed order, and is killed before it saves its cursor. The
publisher loses its disk, and the trader's library retries the order. The command is run again, and the file
must abandon the first showing. The control stops the command with SIGTERM.

Not in CI: its kill must come before the next save, and its set-up has not had 20 runs.
"""

import json
import shutil
import signal
import time
from pathlib import Path

import evencast
import rig

rig.venue(5)
file, place, publisher = Path("orders.json"), Path("place.json"), evencast.Publisher(rig.api(1))


def subscribe(*more):
    words = ["--api", rig.api(2), "--from", "beginning", "--cursor", place, "--json", *more]
    with file.open("a") as out:
        return rig.spawn("subscribe", *words, stdout=out)


def texts():
    events = map(json.loads, file.read_text().split("\n")[:-1])
    return [it.get("text", "abandoned") for it in events if it["type"] in ("order", "abandoned")]


running = subscribe()
publisher.publish(b"opening")
time.sleep(0.7)
rig.part([1, 2], [3, 4, 5])
saved = place.read_text()
quote = publisher.submit(b"quote", timeout_s=60)
stop_at = time.time() + 10
while "quote" not in texts():
    rig.need(time.time() < stop_at, "the quote was not printed")
running.send_signal(signal.SIGTERM if rig.CONTROL else signal.SIGKILL)
running.wait()
rig.need(rig.CONTROL or place.read_text() == saved, "the cursor was saved before the kill")
rig.stop(1)
shutil.rmtree("data1")
rig.part([2], [1, 3, 4, 5])
rig.start(1)
quote.confirmed()
rig.part()
publisher.publish(b"closing")
rig.until(lambda: rig.orders(2)[-1]["text"] == "closing", 60, "node 2 did not follow the lost disk")
subscribe("--until-live").wait()
rig.end(texts() != ["opening", "quote", "abandoned", "quote", "closing"], f"the file has {texts()}")
