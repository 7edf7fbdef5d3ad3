#!/usr/bin/env python3
"""Bug 29.9: a plain file gets an order twice after a crash, a lost disk, and a stop before the retry.

`subscribe --cursor >> FILE` prints an unconfirmed order, and is killed. Its next run is told `abandoned`, and
ends. The order is then retried, and a third run must not print it. The control stops the first with SIGTERM.
"""

import shutil
import signal
import time
from pathlib import Path

import evencast
import rig

rig.venue(5)
file, place = Path("orders.txt"), Path("place.json")


def subscribe(*more):
    words = ["--api", rig.api(2), "--from", "beginning", "--cursor", place, *more]
    with file.open("a") as out:
        return rig.spawn("subscribe", *words, stdout=out)


def publish_and_read(text, *more):
    number = rig.publish(1, text, *more)["sequence"]
    rig.until(lambda: number in [it["sequence"] for it in rig.orders(2)], 60, "node 2 did not follow")
    rig.need(subscribe("--until-live").wait() == 0, "a run failed")


publish_and_read("opening")
running = subscribe()
rig.part([1, 2], [3, 4, 5])
passed = str(evencast.Publisher(rig.api(1)).submit(b"quote", id=7, timeout_s=3).accepted() + 1)
rig.until(lambda: passed in place.read_text(), 60, "the cursor did not pass the quote")
running.send_signal(signal.SIGTERM if rig.CONTROL else signal.SIGKILL)
running.wait()
rig.stop(1)
shutil.rmtree("data1")
rig.part([2], [1, 3, 4, 5])
time.sleep(3)
rig.start(1)
rig.ready(1)
rig.publish(1, "reopening")
rig.part()
publish_and_read("closing")
publish_and_read("quote", "--retry", "7")
texts = [it.split(" ", 5)[-1] for it in file.read_text().splitlines()]
rig.end(texts.count("quote") != 1, f"the file has {texts}")
