"""Takes one step with the Python library, as `every_client.py` describes."""

import dataclasses
import json
import queue
import sys
import threading
import time
from contextlib import ExitStack
from itertools import count
from pathlib import Path

import evencast

OUTCOMES = {
    evencast.Expired: "expired",
    evencast.Fenced: "fenced",
    evencast.NotSent: "not_sent",
    evencast.OutcomeUnknown: "unknown",
    evencast.Refused: "refused",
}


def tell(it):
    print(json.dumps(it), flush=True)


def plain(event):
    """In the WebSocket's form."""
    it = dataclasses.asdict(event) | {"type": type(event).__name__.lower()}
    it |= {"text": it.pop("data", b"").decode(), "from": it.get("start"), "to": it.get("end")}
    return {key: value for key, value in it.items() if not isinstance(value, bytes)}


def outcome(order):
    try:
        place = {"sequence": order.confirmed(), "publisher": order.publisher}
        return {"type": "confirmed", "id": f"{order.id:032x}"} | place
    except evencast.EvencastError as error:
        return {"type": OUTCOMES[type(error)]} | {
            it: getattr(error, it, None) for it in ("sequence", "reason")
        }


def open_writer(access, name, **terms):
    return evencast.Writer(name, **terms, **access)


def on_end_of_input(close):
    threading.Thread(target=lambda: (sys.stdin.buffer.raw.read(1), close()), daemon=True).start()


def publish(access, text, id, retry, first_node, **terms):
    with evencast.Publisher(**access) as publisher:
        terms["retry_of" if retry else "id"] = id
        try:
            tell(outcome(publisher.submit(text.encode(), node=first_node, **terms)))
        except evencast.Refused as error:
            tell({"type": "refused", "reason": error.reason})


def write(access, writer, fail_fast=True, **terms):
    with open_writer(access, **writer) if writer else evencast.Publisher(**access) as publisher:
        pending = queue.SimpleQueue()
        telling = threading.Thread(target=lambda: [tell(outcome(it)) for it in iter(pending.get, None)])
        telling.start()
        try:
            for line in sys.stdin.buffer:
                pending.put(publisher.submit(line.rstrip(b"\n"), **terms))
        finally:
            pending.put(None), telling.join()


def subscribe(access, start, prefixes, brief, cursor=None, **how):
    def connect(start):
        return evencast.Subscriber(start=start, prefixes=map(str.encode, prefixes), **access)

    subscriber = connect(json.loads(Path(cursor).read_text()) if cursor and Path(cursor).exists() else start)
    with ExitStack() as stack:
        writer = "beside" in how and stack.enter_context(open_writer(access, **how["beside"]))
        on_end_of_input(lambda: subscriber.close())
        for number in count(1):
            if not (event := next(subscriber.orders() if "only_orders" in how else subscriber, None)):
                break
            tell(plain(event))
            if isinstance(event, evencast.Live) and "until_live" in how:
                break
            if isinstance(event, evencast.Live) and writer:
                tell(outcome(writer.submit(b"after")))
            if writer and number % 50 == 0:
                time.sleep(0.1)
            if "resume_every" in how and number % how["resume_every"] == 0:
                subscriber.close()
                subscriber = connect(json.loads(json.dumps(subscriber.save())))
    if cursor:
        Path(cursor).write_text(json.dumps(subscriber.save(brief=brief)))


def tape(access, prefixes, **start):
    with evencast.Tape(prefixes=map(str.encode, prefixes), **start, **access) as reader:
        on_end_of_input(reader.close)
        for block in reader:
            tell({"type": "block", "number": block.number, "orders": list(map(plain, block.orders))})


if __name__ == "__main__":
    endpoint, step, token, ca_file, *_ = *sys.argv[1:], None, None
    [(name, terms)] = json.loads(step).items()
    try:
        globals()[name](
            {"endpoint": endpoint, "credential": token and Path(token).read_text(), "ca_file": ca_file},
            **terms,
        )
    except (evencast.EvencastError, OSError) as error:
        sys.exit(f"{type(error).__name__}: {error}")
