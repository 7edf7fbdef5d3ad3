"""A publisher or a subscriber on the Python package, which the checker drives with lines of JSON."""

import dataclasses
import json
import os
import queue
import re
import select
import sys
import threading
import time
from base64 import b64decode, b64encode
from typing import Any

import evencast

# The WebSocket's names, where the package has others.
NAMES = {"start": "from", "end": "to", "data": "base64"}


def say(line: object) -> None:
    print(json.dumps(line), flush=True)


def describe(event: evencast.Event) -> dict[str, Any]:
    fields = {"type": re.sub("(?<=.)(?=[A-Z])", "_", type(event).__name__).lower()}
    for field in dataclasses.fields(event):
        value = getattr(event, field.name)
        if isinstance(value, bytes):
            value = value.hex() if field.name == "batch" else b64encode(value).decode()
        fields[NAMES.get(field.name, field.name)] = (
            f"{value:x}" if field.name == "id" else value
        )
    return fields


def subscribe(endpoint: str, credential: str | None) -> None:
    """Reads where to start, and writes each event. When its input ends, it writes the saved cursor."""
    try:
        subscriber = evencast.Subscriber(
            endpoint, start=json.loads(input()), credential=credential
        )
    except OSError:
        return
    say({"type": "subscribed", "cursor": subscriber.cursor})
    while not select.select([sys.stdin], [], [], 0)[0]:
        if event := subscriber.receive(0.05):
            say(describe(event))
    say({"type": "saved", "cursor": subscriber.save()})


def outcome(pending: evencast.Pending) -> tuple[int | None, object]:
    accepted = None
    try:
        accepted = pending.accepted()
        return accepted, {"confirmed": pending.confirmed()}
    except evencast.Refused as error:
        return accepted, {"refused": error.reason}
    except evencast.NotSent:
        return accepted, "not_sent"
    except evencast.OutcomeUnknown:
        return accepted, "unknown"


def report(submitted: queue.SimpleQueue[tuple[int, evencast.Pending]]) -> None:
    waiting: dict[int, evencast.Pending] = {}
    while True:
        time.sleep(0.01)
        waiting.update(submitted.get() for _ in range(submitted.qsize()))
        for turn in [turn for turn, pending in waiting.items() if pending.done()]:
            say([turn, outcome(waiting.pop(turn))])


def publish(endpoint: str, credential: str | None) -> None:
    """Reads numbered orders, and writes what became of each."""
    publisher = evencast.Publisher(endpoint, credential=credential)
    say("connected")
    submitted: queue.SimpleQueue[tuple[int, evencast.Pending]] = queue.SimpleQueue()
    threading.Thread(target=report, args=[submitted], daemon=True).start()
    for line in sys.stdin:
        turn, (id, data, is_retry) = json.loads(line)
        naming = (
            {"retry_of": int(id, 16), "node": publisher.node}
            if is_retry
            else {"id": int(id, 16)}
        )
        submitted.put((turn, publisher.submit(b64decode(data), **naming)))


{"publish": publish, "subscribe": subscribe}[sys.argv[1]](
    sys.argv[2], os.environ.get("CREDENTIAL")
)
