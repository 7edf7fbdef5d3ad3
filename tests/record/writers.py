"""The clients of `load.py writers=1`: rivals for one writer's name, and subscribers that watch them."""

import os
import time

from clients import is_set
from run import now
from tape_readers import is_over

# isort: split
import evencast

FIRM = ["unix:1.sock", "unix:2.sock"]


def rival(note, r, name, is_standby):
    """Each order's bytes name its rival, which of its writers sent it, and which call that was."""
    life = 0
    while not is_set("quiet"):
        try:
            lease_s, nodes = r.choice((1, 5, 20)), r.sample(FIRM, 2)
            writer = evencast.Writer("maker", nodes, lease_s=lease_s, standby=is_standby, timeout_s=10)
        except (OSError, evencast.Rejected):
            time.sleep(0.2)
            continue
        with writer:
            note("opened", f"{name} {(life := life + 1)}", writer.number)
            trade(note, r, writer, f"{name} {life}")
        time.sleep(r.uniform(0, 1 if is_standby else 15))


def trade(note, r, writer, label):
    pending, calls, stop_at = [], 0, now() + r.uniform(5, 40)
    while (goes_on := now() < stop_at and not writer.ended and not is_set("quiet")) or pending:
        for _ in range(r.choice((0, 1, 1, 5)) if goes_on else 0):
            text, expiry = f"{label} {(calls := calls + 1)}", r.choice((None, None, 0.3, 2))
            note("call", text, expiry)
            pending.append(
                (text, writer.submit(text.encode(), expires_in_s=expiry, timeout_s=r.choice((2, 20))))
            )
        time.sleep(0.01)
        while pending and pending[0][1].done():
            text, order = pending.pop(0)
            try:
                order.confirmed(), note("ended", text, "confirmed")
            except evencast.EvencastError as error:
                note("ended", text, type(error).__name__)


def watcher(note, _, home):
    with evencast.Subscriber(f"unix:{home}.sock", start="beginning") as subscriber:
        while not is_over(home):
            it = subscriber.receive(0.2)
            if isinstance(it, evencast.Order) and it.writer and it.data:
                note("shown", it.data.decode(), it.publisher, it.sequence, it.firm, it.repeat, it.arrival)
            elif isinstance(it, evencast.Gap):
                note("gap")
    os.path.exists(f"left{home}") and note("gap")
