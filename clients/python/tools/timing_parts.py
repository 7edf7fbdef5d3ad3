"""The parts of a timing run that Python plays, with the usage of crates/api/examples/timing."""

import gc
import json
import multiprocessing
import os
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from queue import SimpleQueue
from threading import Thread

from venue import ROOT

import evencast

RELEASE = ROOT / "target/release"
BINARY = Path(os.environ.get("EVENCAST_BIN", RELEASE / "evencast"))
END = "end"
OUTPUT_LOCK = multiprocessing.Lock()

Orders = list[tuple[float, bytes]]


@dataclass
class Tally:
    """As crates/api/examples/timing/tally.rs has it."""

    latencies_us: Counter[int] = field(default_factory=Counter)
    refused: int = 0
    wrong: int = 0
    took_s: float = 0

    def note_since(self, sent: float) -> None:
        self.latencies_us[round((time.monotonic() - sent) * 1e6)] += 1


def say(line: str) -> None:
    with OUTPUT_LOCK:
        print(line, flush=True)


def paced(orders: Orders, tally: Tally) -> Iterator[bytes]:
    start = time.monotonic()
    for at_s, order in orders:
        if (wait_s := start + at_s - time.monotonic()) > 0:
            time.sleep(wait_s)
        yield order
    tally.took_s = time.monotonic() - start


def check(orders: Orders, heard: Iterable[tuple[bytes, int]]) -> Tally:
    tally, next_number, end = Tally(), 0, END.encode()
    for data, arrived_ns in heard:
        if data == end:
            break
        tally.latencies_us[(time.time_ns() - arrived_ns) // 1000] += 1
        number = int(data.partition(b" ")[0])
        tally.wrong += number < next_number or orders[number][1] != data
        next_number = number + 1
    return tally


def subscribe_python(endpoint: str, orders: Orders) -> Tally:
    with evencast.Subscriber(endpoint) as subscriber:
        say("ready")
        return check(orders, ((order.data, order.arrived_ns) for order in subscriber.orders()))


def subscribe_command(endpoint: str, orders: Orders) -> Tally:
    def heard(lines: Iterable[bytes]) -> Iterator[tuple[bytes, int]]:
        for event in map(json.loads, lines):
            if event["type"] == "order":
                yield event["text"].encode(), event["arrived_ns"]
            elif event["type"] == "live":
                say("ready")

    command = [str(BINARY), "subscribe", "--json", "--api", endpoint]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        tally = check(orders, heard(process.stdout or ()))
        process.terminate()
        return tally


def publish_python(endpoint: str, orders: Orders) -> Tally:
    submitted: SimpleQueue[tuple[float, evencast.Pending]] = SimpleQueue()
    tally = Tally()

    def collect() -> None:
        for _ in orders:
            sent, pending = submitted.get()
            try:
                pending.confirmed()
                tally.note_since(sent)
            except evencast.Refused:
                tally.refused += 1

    (collector := Thread(target=collect)).start()
    with evencast.Publisher(endpoint) as publisher:
        for order in paced(orders, tally):
            submitted.put((time.monotonic(), publisher.submit(order)))
    collector.join()
    return tally


def publish_command(endpoint: str, orders: Orders) -> Tally:
    sent, tally = [], Tally()
    command = [str(BINARY), "publish", "--api", endpoint]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:

        def feed() -> None:
            assert process.stdin
            for order in paced(orders, tally):
                sent.append(time.monotonic())
                os.write(process.stdin.fileno(), order + b"\n")
            process.stdin.close()

        Thread(target=feed).start()
        for number, line in enumerate(process.stdout or ()):
            if b" confirmed " in line:
                tally.note_since(sent[number])
            else:
                tally.refused += 1
    return tally


def main() -> None:
    part, endpoint, file, count = sys.argv[1:]
    lines = (line.partition(b" ") for line in Path(file).read_bytes().splitlines())
    orders = [(int(at_us) / 1e6, order) for at_us, _, order in lines]
    # The list of orders is the benchmark's own, and a client's collections should not have to walk it.
    gc.freeze()
    parts = subscribe_python, subscribe_command, publish_python, publish_command
    play = {it.__name__.replace("_", "-"): it for it in parts}[part]
    fork = multiprocessing.get_context("fork").Process
    players = [fork(target=lambda: say(json.dumps(vars(play(endpoint, orders))))) for _ in range(int(count))]
    for player in players:
        player.start()
    for player in players:
        player.join()
    sys.exit(any(player.exitcode for player in players))


if __name__ == "__main__":
    main()
