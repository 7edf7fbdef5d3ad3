"""The parts of a timing run that Python plays, with the usage of crates/api/examples/timing."""

import gc
import json
import os
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import islice
from pathlib import Path
from queue import SimpleQueue
from threading import Thread
from zlib import crc32

from venue import ROOT

import evencast

DIST = ROOT / "target/dist"
RUST_PARTS = Path(os.environ.get("EVENCAST_TIMING", DIST / "examples/timing"))
BINARY = Path(os.environ.get("EVENCAST_BIN", DIST / "evencast"))
END = "end"

Orders = list[tuple[float, bytes]]


@dataclass
class Tally:
    """As crates/api/examples/timing/tally.rs has it."""

    latencies_us: Counter[int] = field(default_factory=Counter)
    refused: int = 0
    wrong: int = 0
    took_s: float = 0
    read: int = 0
    crc: int = 0

    def note_since(self, sent: float) -> None:
        self.latencies_us[round((time.monotonic() - sent) * 1e6)] += 1


def paced(orders: Orders, tally: Tally) -> Iterator[bytes]:
    start = time.monotonic()
    for at_s, order in orders:
        if (wait_s := start + at_s - time.monotonic()) > 0:
            time.sleep(wait_s)
        yield order
    tally.took_s = time.monotonic() - start


def check(heard: Iterable[tuple[bytes, int]]) -> Tally:
    tally, next_number, end = Tally(), 0, END.encode()
    for data, arrived_ns in heard:
        if data == end:
            break
        tally.latencies_us[(time.time_ns() - arrived_ns) // 1000] += 1
        number = int(data[8 : data.index(b" ")])
        tally.wrong += number < next_number or int(data[:8], 16) != crc32(data[8:])
        next_number = number + 1
    return tally


def subscribe_python(endpoint: str) -> Tally:
    with evencast.Subscriber(endpoint) as subscriber:
        print("ready", flush=True)
        return check((order.data, order.arrived_ns) for order in subscriber.orders())


def subscribe_command(endpoint: str) -> Tally:
    def heard(lines: Iterable[bytes]) -> Iterator[tuple[bytes, int]]:
        for event in map(json.loads, lines):
            if event["type"] == "order":
                yield event["text"].encode(), event["arrived_ns"]
            elif event["type"] == "live":
                print("ready", flush=True)

    command = [str(BINARY), "subscribe", "--json", "--api", endpoint]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        tally = check(heard(process.stdout or ()))
        process.terminate()
        return tally


def publish_python(publisher: evencast.Publisher, orders: Orders) -> Tally:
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
    with publisher:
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


def digest(orders: Iterable[bytes], count: int) -> Tally:
    read = crc = 0
    for order in islice(orders, count):
        read, crc = read + 1, crc32(order, crc)
    return Tally(read=read, crc=crc)


def replay_python(endpoint: str, count: int) -> Tally:
    with evencast.Subscriber(endpoint, start="beginning") as subscriber:
        return digest((order.data for order in subscriber.orders()), count)


def tape_python(endpoint: str, count: int) -> Tally:
    with evencast.Tape(endpoint, start=0) as tape:
        return digest((order.data for block in tape for order in block.orders), count)


def read_by_command(arguments: str, endpoint: str, count: int) -> Tally:
    """An order has one space, and ends its line. Parsing JSON here would take longer than printing it."""
    command = [str(BINARY), *arguments.split(), "--api", endpoint, "--count", str(count)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        lines = process.stdout or ()
        tally = digest((line[line.rindex(b" ", 0, line.rindex(b" ")) + 1 : -1] for line in lines), count)
        _, messages = process.communicate()
    if process.returncode:
        sys.exit(messages.decode())
    return tally


def await_cue() -> None:
    print("ready", flush=True)
    sys.stdin.read()


def read_orders(file: str) -> Orders:
    lines = (line.partition(b" ") for line in Path(file).read_bytes().splitlines())
    orders = [(int(at_us) / 1e6, order) for at_us, _, order in lines]
    # The list is the benchmark's own, and a client's garbage collections should not have to walk it.
    gc.freeze()
    await_cue()
    return orders


def main() -> None:
    match sys.argv[1:]:
        case ["subscribe-python", endpoint]:
            tally = subscribe_python(endpoint)
        case ["subscribe-command", endpoint]:
            tally = subscribe_command(endpoint)
        case ["publish-python", endpoint, file]:
            orders = read_orders(file)
            tally = publish_python(evencast.Publisher(endpoint), orders)
        case ["publish-writer-python", endpoint, file]:
            writer = evencast.Writer("timed", endpoint, lease_s=60)
            tally = publish_python(writer, read_orders(file))
        case ["publish-command", endpoint, file]:
            tally = publish_command(endpoint, read_orders(file))
        case ["replay-python" | "tape-python" as part, endpoint, count]:
            await_cue()
            tally = (tape_python if part == "tape-python" else replay_python)(endpoint, int(count))
        case ["replay-command" | "tape-command" as part, endpoint, count]:
            await_cue()
            arguments = "tape --from 0" if part == "tape-command" else "subscribe --from beginning"
            tally = read_by_command(arguments, endpoint, int(count))
        case _:
            sys.exit("no part takes those arguments")
    print(json.dumps(vars(tally)))


if __name__ == "__main__":
    main()
