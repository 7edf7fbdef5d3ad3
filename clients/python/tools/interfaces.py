"""Times publishing, subscribing, replay and the tape through every interface, and checks every answer.

Each case has a new venue of three nodes on loopback. Its clients are processes, which begin together.

    publish    The clients share the orders, and send them to one node at once, until all are confirmed.
    replay     Each client reads those orders from the start of another node's log.
    tape       Each client reads them from that node's tape.
    subscribe  Each client follows a steady flow from a Rust publisher. This is timed as timing.py does it.

Rates are orders a second over all clients, and include connecting. While clients read back, a trader at
their node notes its longest wait for an order to be accepted.

The tape must hold each confirmed order once, in its client's own order, and every reader must get the bytes
that the tape holds. It prints a line of JSON for each case, and a table last.

Build first: cargo build --profile dist --workspace --bin evencast --example timing
EVENCAST_BIN names another build of the nodes and commands, and PYTHONPATH chooses the Python library.
"""

import argparse
import json
import os
import random
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import pairwise, product, takewhile
from pathlib import Path
from types import FrameType

from timing import INTERFACES, RULES, Row, started, time_nodes, write_orders
from timing_parts import BINARY, END, Tally, digest
from venue import Venue

import evencast

# Each one's name in timing.py. A writer only publishes, and alone.
NAMES = {"rust": "rust-unix", "python": "python", "websocket": "websocket", "command": "command"}
WRITER = "writer-python"
COLUMNS = {
    "interface": "interface",
    "bytes": "bytes",
    "clients": "clients",
    "published_per_s": "publish/s",
    "refused": "refused",
    "replayed_per_s": "replay/s",
    "taped_per_s": "tape/s",
    "trader_ms": "trader ms",
    "p50_us": "live p50 us",
    "p99_us": "p99 us",
}


class Wrong(Exception):
    pass


def longest_wait_s(publisher: evencast.Publisher, is_over: Callable[[], bool]) -> float:
    waits = [0.0]
    while not is_over():
        began = time.monotonic()
        publisher.submit(b"bystander").accepted()
        waits.append(time.monotonic() - began)
        time.sleep(0.005)
    return max(waits)


def together(
    part: str, endpoint: str, arguments: list[str], trader: evencast.Publisher | None = None
) -> tuple[float, list[Tally], float]:
    """Runs a client for each argument. Returns the time from their cue until the last had finished,
    their tallies, and the trader's longest wait meanwhile."""
    cue, cueing = os.pipe()
    with ExitStack() as stack, open(cue) as _, open(cueing, "w") as to_begin:
        clients = stack.enter_context(ExitStack())
        outputs = [clients.enter_context(started(part, endpoint, it, cue=cue)).stdout for it in arguments]
        if any(not output or output.readline() != "ready\n" for output in outputs):
            raise RuntimeError(f"{part} did not start")
        began = time.monotonic()
        to_begin.close()
        reading = stack.enter_context(ThreadPoolExecutor(1)).submit(
            lambda: ([output.readline() for output in outputs if output], time.monotonic() - began)
        )
        try:
            waited_s = longest_wait_s(trader, reading.done) if trader else 0.0
            lines, took_s = reading.result()
        except BaseException:
            clients.close()
            raise
    if not all(lines):
        raise RuntimeError(f"{part} failed")
    return took_s, [Tally(**json.loads(line)) for line in lines], waited_s


def read_tape(venue: Venue) -> list[bytes]:
    """Ends the orders with one more, and returns those before it. A writer's empty ones are left out."""
    with evencast.Publisher(venue.unix(2)) as last:
        last.publish(END.encode(), retry_of=random.getrandbits(128), age_s=0, node=last.node)
    with evencast.Tape(venue.unix(1), start=0) as tape:
        orders = (order.data for block in tape for order in block.orders if order.data and not order.void)
        return list(takewhile(END.encode().__ne__, orders))


def check_tape(taped: list[bytes], shares: list[list[bytes]], tallies: list[Tally]) -> None:
    places = {order: place for place, order in enumerate(taped)}
    confirmed = [sum(tally.latencies_us.values()) for tally in tallies]
    if not len(places) == len(taped) == sum(confirmed):
        raise Wrong(
            f"{sum(confirmed)} were confirmed, and the tape has {len(taped)} ({len(places)} distinct)"
        )
    for share, tally, count in zip(shares, tallies, confirmed, strict=True):
        own = [places[order] for order in share if order in places]
        if len(own) != count or count + tally.refused != len(share):
            raise Wrong(f"of a client's {len(share)} orders, {count} were confirmed and {len(own)} are taped")
        if any(earlier > later for earlier, later in pairwise(own)):
            raise Wrong("the tape has a client's orders in another order")


def time_case(
    interface: str, size: int, clients: int, options: argparse.Namespace, file: Path
) -> Iterator[Row]:
    """Yields each figure once it has been checked."""
    count = max(clients, min(options.orders, options.megabytes * 1_000_000 // size))
    write_orders(file, count, 1, size)
    orders = [line.partition(b" ")[2] for line in file.read_bytes().splitlines()]
    shares = [orders[client::clients] for client in range(clients)]
    files = [f"{file}-{client}" for client in range(clients)]
    for name, share in zip(files, shares, strict=True):
        Path(name).write_bytes(b"".join(b"0 " + order + b"\n" for order in share))

    with Venue(3, binary=BINARY, rules=RULES) as venue:
        endpoint = venue.tcp if INTERFACES[NAMES.get(interface, "python")][1] == "tcp" else venue.unix
        took_s, tallies, _ = together(f"publish-{interface}", endpoint(0), files)
        check_tape(taped := read_tape(venue), shares, tallies)
        yield {"published_per_s": round(len(taped) / took_s), "refused": count - len(taped)}
        if interface == WRITER:
            return
        expected, worst_s = digest(taped, len(taped)), 0.0
        for part, figure in [("replay", "replayed_per_s"), ("tape", "taped_per_s")]:
            with evencast.Publisher(venue.unix(1)) as trader:
                counts = [str(len(taped))] * clients
                took_s, tallies, waited_s = together(f"{part}-{interface}", endpoint(1), counts, trader)
            worst_s = max(worst_s, waited_s)
            if any((it.read, it.crc) != (expected.read, expected.crc) for it in tallies):
                raise Wrong(f"a client's {part} gave other orders")
            yield {figure: round(clients * len(taped) / took_s), "trader_ms": round(worst_s * 1000)}

    write_orders(file, options.rate, options.seconds, size)
    live = time_nodes(NAMES[interface], "rust-unix", clients, file, round(options.rate * options.seconds))
    if live["faulty"]:
        raise Wrong(f"subscribers missed or mistook {live['faulty']} orders")
    yield {f"{name}_us": live["hand_over_us"][name] for name in ("p50", "p99")}


def give_up(_signal: int, _frame: FrameType | None) -> None:
    raise RuntimeError("it passed --limit")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--interfaces", nargs="+", choices=[*NAMES, WRITER], default=[*NAMES, WRITER])
    parser.add_argument("--bytes", type=int, nargs="+", default=[20, 4096], help="from 20 to 4096")
    parser.add_argument("--clients", type=int, nargs="+", default=[1, 200])
    parser.add_argument("--orders", type=int, default=200_000, help="the most to publish and read back")
    parser.add_argument("--megabytes", type=int, default=80, help="the most that those orders may hold")
    parser.add_argument("--rate", type=int, default=1000, help="orders a second for the live subscribers")
    parser.add_argument("--seconds", type=float, default=3, help="how long they follow it")
    parser.add_argument("--limit", type=int, default=600, help="seconds after which a case has failed")
    options, rows = parser.parse_args(), []
    if not all(20 <= size <= 4096 for size in options.bytes):
        parser.error("an order has from 20 to 4096 bytes")
    signal.signal(signal.SIGALRM, give_up)
    for interface, size, clients in product(options.interfaces, options.bytes, options.clients):
        if interface == WRITER and clients > 1:
            continue
        rows.append(row := {"interface": interface, "bytes": size, "clients": clients})
        signal.alarm(options.limit)
        try:
            with tempfile.TemporaryDirectory(prefix="evencast-") as directory:
                for figures in time_case(interface, size, clients, options, Path(directory, "orders")):
                    row |= figures
        except (Wrong, RuntimeError) as error:
            row["failure"] = f"{'WRONG' if isinstance(error, Wrong) else 'FAILED'}: {error}"
        signal.alarm(0)
        print(json.dumps(row), flush=True)
    for row in [COLUMNS, *rows]:
        print(*(f"{row.get(name, '-'):>13}" for name in COLUMNS), row.get("failure", ""))
    sys.exit(any("failure" in row for row in rows))


if __name__ == "__main__":
    main()
