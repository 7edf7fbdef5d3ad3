"""Times each client interface against real nodes on loopback, and checks every order that comes out.

One client publishes at one node, and the subscribers read at another through the same interface. A bare
forwarder from UDP to the same kind of socket is timed as the limit. It prints a line of JSON for each case.

Build first: cargo build --profile dist -p evencast -p evencast-api --bin evencast --example timing
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import accumulate, product
from pathlib import Path
from typing import Any
from zlib import crc32

import timing_parts
from timing_parts import BINARY, END, RUST_PARTS, Tally
from venue import Venue

import evencast

# Each interface's client, and its kind of socket.
INTERFACES = {
    "rust-tcp": ("rust", "tcp"),
    "rust-unix": ("rust", "unix"),
    "websocket": ("websocket", "tcp"),
    "python": ("python", "unix"),
    "command": ("command", "unix"),
    "rust-spin": ("spinning", "unix"),
}
# The busiest run sends twice what a venue lets one publisher send by default.
RULES = {"max_orders_per_s": 400_000, "max_bytes_per_s": 200_000_000}
# Up to this rate the machine is idle and samples are few, so the cases run side by side, and for longer.
IDLE_RATE = 10

Process = subprocess.Popen[str]
Row = dict[str, Any]


def write_orders(file: Path, rate: int, seconds: float, fixed_size: int | None) -> None:
    """Random arrivals. With no fixed size, most have 100 to 250 bytes, and one in a thousand has 4,096."""
    draw, at_s = random.Random(), 0.0
    with file.open("w") as out:
        for number in range(round(rate * seconds)):
            at_s += draw.expovariate(rate)
            size = fixed_size or (4096 if draw.random() < 0.001 else draw.randint(100, 250))
            order = f"{number} {draw.randbytes(size // 2).hex()}"[: size - 8]
            out.write(f"{round(at_s * 1e6)} {crc32(order.encode()):08x}{order}\n")


@contextmanager
def started(part: str, *arguments: str, cue: int = subprocess.DEVNULL) -> Iterator[Process]:
    is_python = part.endswith(("python", "command"))
    program = [sys.executable, timing_parts.__file__] if is_python else [str(RUST_PARTS)]
    with subprocess.Popen(
        [*program, part, *arguments], stdin=cue, stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            yield process
        finally:
            process.kill()


@contextmanager
def subscribed(client: str, endpoint: str, count: int) -> Iterator[list[Process]]:
    with ExitStack() as stack:
        readers = [stack.enter_context(started(f"subscribe-{client}", endpoint)) for _ in range(count)]
        if any(not reader.stdout or reader.stdout.readline() != "ready\n" for reader in readers):
            raise RuntimeError(f"a {client} subscriber did not start")
        yield readers


def tally_of(processes: list[Process]) -> Tally:
    total = Tally()
    for process in processes:
        output = process.stdout.read() if process.stdout else ""
        if process.wait():
            raise RuntimeError(f"{process.args!r} failed")
        one = json.loads(output.splitlines()[-1])
        total.latencies_us.update({int(us): count for us, count in one["latencies_us"].items()})
        total.refused += one["refused"]
        total.wrong += one["wrong"]
        total.took_s += one["took_s"]
    return total


def publish(client: str, endpoint: str, file: Path) -> Tally:
    with started(f"publish-{client}", endpoint, str(file)) as process:
        return tally_of([process])


def cpu_seconds(pid: int) -> float:
    user, system = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def percentiles(latencies: Counter[int]) -> dict[str, int]:
    times = sorted(latencies)
    ranks = list(zip(times, accumulate(latencies[us] for us in times), strict=True))
    shares = {"p50": 0.5, "p99": 0.99, "max": 1} if times else {}
    total = latencies.total()
    return {name: next(us for us, rank in ranks if rank >= share * total) for name, share in shares.items()}


def describe(sent: Tally, seen: Tally, orders: int, subscribers: int, cpu_s: float) -> Row:
    return {
        "hand_over_us": percentiles(seen.latencies_us),
        "confirmed_us": percentiles(sent.latencies_us),
        "submitted_per_s": round(orders / sent.took_s),
        "server_cores": round(cpu_s / sent.took_s, 2),
        "refused": sent.refused,
        "faulty": seen.wrong + abs((orders - sent.refused) * subscribers - seen.latencies_us.total()),
    }


def time_forwarder(kind: str, subscribers: int, file: Path, orders: int) -> Row:
    listen = "127.0.0.1:0" if kind == "tcp" else f"unix:{file}-{subscribers}.sock"
    with started("forward", listen, str(subscribers)) as forwarder:
        assert forwarder.stdout
        address, endpoint = forwarder.stdout.readline().split()
        with subscribed("forwarder", endpoint, subscribers) as readers:
            sent = publish("forwarder", address, file)
            return describe(sent, tally_of(readers), orders, subscribers, cpu_seconds(forwarder.pid))


def time_nodes(interface: str, through: str, subscribers: int, file: Path, orders: int) -> Row:
    (client, kind), (publisher, publisher_kind) = INTERFACES[interface], INTERFACES[through]
    with Venue(3, binary=BINARY, rules=RULES) as venue:
        endpoint, pid = {"tcp": venue.tcp, "unix": venue.unix}, venue.processes[1].pid
        with subscribed(client, endpoint[kind](1), subscribers) as readers:
            before_s = cpu_seconds(pid)
            sent = publish(publisher, endpoint[publisher_kind](0), file)
            with evencast.Publisher(venue.unix(0)) as last:
                last.publish(END.encode(), retry_of=random.getrandbits(128), age_s=0, node=last.node)
            return describe(sent, tally_of(readers), orders, subscribers, cpu_seconds(pid) - before_s)


def time_rate(rate: int, options: argparse.Namespace, file: Path) -> Iterator[Row]:
    seconds = options.idle_seconds if rate <= IDLE_RATE else options.seconds
    write_orders(file, rate, seconds, options.bytes)
    kinds = {name: INTERFACES[name][1] for name in options.interfaces}
    timers = {f"forwarder-{kind}": partial(time_forwarder, kind) for kind in kinds.values()}
    timers |= {name: partial(time_nodes, name, options.publish_through or name) for name in kinds}
    cases, limits = list(product(options.subscribers, timers)), {}
    with ThreadPoolExecutor(len(cases) if rate <= IDLE_RATE else 1) as pool:
        rows = pool.map(lambda case: timers[case[1]](case[0], file, round(rate * seconds)), cases)
        for (subscribers, name), row in zip(cases, rows, strict=True):
            limits[name] = row["hand_over_us"]["p99"]
            if name in kinds:
                row["p99_over_forwarder"] = round(limits[name] / limits[f"forwarder-{kinds[name]}"], 2)
            yield {"interface": name, "orders_per_s": rate, "subscribers": subscribers} | row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rates", type=int, nargs="+", default=[1, 100_000])
    parser.add_argument("--subscribers", type=int, nargs="+", default=[1, 50])
    parser.add_argument("--interfaces", nargs="+", choices=INTERFACES, default=list(INTERFACES)[:4])
    parser.add_argument("--publish-through", choices=INTERFACES, help="by default, the one being timed")
    parser.add_argument("--bytes", type=int, help="the size of every order; by default, mostly 100 to 250")
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--idle-seconds", type=float, default=100, help=f"at up to {IDLE_RATE} orders/s")
    options, faulty = parser.parse_args(), 0
    with tempfile.TemporaryDirectory(prefix="evencast-") as directory:
        for rate in options.rates:
            for row in time_rate(rate, options, Path(directory, str(rate))):
                faulty += row["faulty"]
                print(json.dumps(row), flush=True)
    sys.exit(faulty > 0)


if __name__ == "__main__":
    main()
