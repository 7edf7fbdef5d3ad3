#!/usr/bin/env python3
"""Archives a lab venue's tape, and times each client's replay of it. It needs the package `websockets`.

cargo build --profile dist --workspace --bin evencast --example replay
bench/archive.py target/dist/evencast --rate 20000 --seconds 60
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import evencast
from websockets.sync.client import unix_connect

ORDER_BYTES = 200
# Of all orders, for each publisher.
SHARES = (0.55, 0.25, 0.15, 0.05)
RUNS = 3


@contextmanager
def running(*command: str | Path) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    ) as process:
        try:
            yield process
        finally:
            process.terminate()


@dataclass
class Archive:
    binary: Path
    folder: Path

    @property
    def api(self) -> str:
        return f"unix:{self.folder}.sock"

    @contextmanager
    def following(self, source: str, venue_file: Path) -> Iterator[int]:
        """Gives the id of its process."""
        (config := self.folder.with_suffix(".toml")).write_text(
            f'version = 1\nvenue_file = "{venue_file}"\ndata_dir = "{self.folder}"\n'
            f'[[source]]\napi = "{source}"\n[api]\nlisten = ["{self.api}"]\n'
        )
        with running(self.binary, "archive", "--config", config) as process:
            while not self.status():
                time.sleep(0.05)
            yield process.pid

    def status(self) -> Any:
        command = [str(self.binary), "status", "--json", "--api", self.api]
        return json.loads(
            subprocess.run(command, capture_output=True, check=False).stdout or "{}"
        )

    def files(self) -> list[Path]:
        return list(self.folder.glob("blocks/*.tape"))

    def drop_from_cache(self) -> None:
        for path in self.files():
            with path.open() as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def fill(archive: Archive, lab: Path, rate: int, seconds: int) -> tuple[int, int]:
    """Returns the number of orders that were confirmed, and a block after the last of them."""
    (matrix := lab.with_name("city.csv")).write_text(",East,West\nEast,0,1\nWest,1,0\n")
    venue = f"--nodes {len(SHARES)} --colluders 0 --listed --dir {lab} --rtt-matrix {matrix}"
    with running(archive.binary, "lab", "up", *venue.split()) as up:
        if not any(b"The venue is ready" in line for line in up.stdout or ()):
            sys.exit("the lab did not start")
        apis = [
            node["api"] for node in json.loads((lab / "lab.json").read_text())["nodes"]
        ]
        with archive.following(apis[0], lab / "venue.toml"):
            publishers = [
                subprocess.Popen(
                    f"base64 -w {ORDER_BYTES} /dev/urandom | head -n {int(rate * share * seconds)} | "
                    f"{archive.binary} publish --api {api} --rate {int(rate * share)} | grep -c confirmed",
                    shell=True,
                    stdout=subprocess.PIPE,
                )
                for api, share in zip(apis, SHARES, strict=True)
            ]
            orders = sum(int(it.communicate()[0]) for it in publishers)
            time.sleep(2)
            return orders, archive.status()["next"] - 1


def by_rust(archive: Archive, last: int) -> int:
    counts = subprocess.check_output(
        [archive.binary.parent / "examples/replay", archive.api, "0", str(last)]
    )
    return sum(map(int, counts.split()[1::2]))


def by_python(archive: Archive, last: int) -> int:
    orders = 0
    with evencast.Tape(archive.api, start=0) as tape:
        for block in tape:
            orders += sum(len(order.data) == ORDER_BYTES for order in block.orders)
            if block.number == last:
                break
    return orders


def by_python_columns(archive: Archive, last: int) -> int:
    orders = 0
    with evencast.Tape(archive.api, start=0) as tape:
        for block in tape.columns():
            orders += sum(len(data) == ORDER_BYTES for data in block.data)
            if block.number == last:
                break
    return orders


def by_websocket_columns(archive: Archive, last: int) -> int:
    return by_websocket(archive, last, "text")


def by_websocket(archive: Archive, last: int, counted: str = "orders") -> int:
    orders = 0
    with unix_connect(
        archive.api.removeprefix("unix:"), "ws://localhost/v1/stream", close_timeout=0
    ) as socket:
        if counted != "orders":
            socket.send(json.dumps({"type": "columns"}))
        socket.send(json.dumps({"type": "tape", "from": 0}))
        for message in map(json.loads, socket):
            orders += len(message.get(counted, ()))
            if message.get("number") == last and not message.get("more"):
                break
    return orders


def by_command(archive: Archive, last: int) -> int:
    return int(
        subprocess.check_output(
            f"{archive.binary} tape --api {archive.api} --from 0 --to {last} | wc -l",
            shell=True,
        )
    )


def clocks(archive: int) -> tuple[float, float, float]:
    """The time, and the seconds for which the clients and the archive have run."""
    threads = Path(f"/proc/{archive}/task").glob("*/schedstat")
    return (
        time.monotonic(),
        sum(os.times()[:4]),
        sum(int(it.read_text().split()[0]) for it in threads) / 1e9,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument(
        "--rate", type=int, default=20_000, help="orders a second, in all"
    )
    parser.add_argument("--seconds", type=int, default=60)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        first, copy = (
            Archive(options.binary.resolve(), Path(folder, it))
            for it in ("first", "copy")
        )
        orders, last = fill(first, Path(folder, "lab"), options.rate, options.seconds)
        size = sum(it.stat().st_size for it in first.files())
        print(
            f"{orders} orders in {last + 1} blocks, at {size / orders:.0f} bytes an order"
        )
        venue_file = first.folder / "rosters.toml"
        with first.following(copy.api, venue_file) as process:
            for read in (
                by_rust,
                by_python,
                by_python_columns,
                by_websocket,
                by_websocket_columns,
                by_command,
            ):
                runs = []
                for _ in range(RUNS):
                    first.drop_from_cache()
                    before = clocks(process)
                    assert read(first, last) == orders
                    runs.append(
                        [
                            (now - then) / orders * 1e6
                            for now, then in zip(clocks(process), before, strict=True)
                        ]
                    )
                rates = " ".join(f"{1 / run[0]:.2f}" for run in runs)
                _, client, archive = map(max, *runs)
                print(
                    f"{read.__name__:20} {rates} million orders/s; us of CPU for each: client {client:.2f}, archive {archive:.2f}"
                )
            began = time.monotonic()
            with copy.following(first.api, venue_file):
                while copy.status()["next"] <= last:
                    time.sleep(0.05)
                print(
                    f"a new archive {orders / (time.monotonic() - began) / 1e6:.2f} million orders/s"
                )


if __name__ == "__main__":
    main()
