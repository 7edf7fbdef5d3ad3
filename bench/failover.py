#!/usr/bin/env python3
"""Times a market maker's failover on real daemons in the lab, and checks its orders on the tape.

bench/failover.py target/dist/evencast --one-city
bench/failover.py target/dist/evencast --nodes 7 --python
"""

import argparse
import itertools
import json
import random
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from subprocess import DEVNULL, PIPE

import evencast

# Whether the maker dies, what happens to its node, and what ends that.
FAULTS = {
    "maker dies": (True, None, None),
    "host dies": (True, "kill 0", "restart 0"),
    "host hangs": (True, "pause 0", "resume 0"),
    "node dies": (False, "kill 0", "restart 0"),
    "node hangs": (False, "pause 0", "resume 0"),
    "node is cut off": (False, "partition 0", "heal"),
    "spare hangs": (False, "pause 1", "resume 1"),
    "spare is cut off": (False, "partition 1", "heal"),
}
PYTHON_MAKER = """
import sys, evencast
name, api, lease_s, *standby = sys.argv[1:]
writer = evencast.Writer(name, api, lease_s=float(lease_s), standby=bool(standby))
print("writing", file=sys.stderr)
for line in sys.stdin.buffer:
    writer.submit(line.strip())
"""
PATIENCE_S = 15


def feed(process: "subprocess.Popen[bytes]", label: str, rate: int) -> None:
    """Numbered orders, from when the writer has opened until its process ends."""
    assert process.stdin
    with suppress(OSError, ValueError):
        if process.stderr:
            process.stderr.readline()
        began = time.monotonic()
        for number in itertools.count():
            time.sleep(max(0, began + number / rate - time.monotonic()))
            process.stdin.write(f"{label} {number} {time.time_ns()}\n".encode())


def start(
    stack: ExitStack, command: list[str], label: str, rate: int
) -> "subprocess.Popen[bytes]":
    errors = DEVNULL if label == "load" else PIPE
    process = stack.enter_context(
        subprocess.Popen(command, stdin=PIPE, stdout=DEVNULL, stderr=errors, bufsize=0)
    )
    stack.callback(process.kill)
    threading.Thread(target=feed, args=(process, label, rate), daemon=True).start()
    return process


def trial(
    options: argparse.Namespace, lab: Path, apis: list[str], fault: str, name: str
) -> str:
    def strike(words: str | None) -> None:
        if words:
            subprocess.run(
                [options.binary, "lab", *words.split(), "--dir", lab],
                check=True,
                stdout=DEVNULL,
            )

    dies, blow, cure = FAULTS[fault]
    firm, lease = ",".join(apis[:2]), str(options.lease)
    command = [
        options.binary,
        "publish",
        "--writer",
        name,
        "--api",
        firm,
        "--lease",
        lease,
    ]
    if options.python:
        command = [sys.executable, "-c", PYTHON_MAKER, name, firm, lease]
    for api in apis[:2]:
        with evencast.Publisher(api) as publisher:
            publisher.wait_ready()
    time.sleep(2)
    counts = {b"primary": 0, b"standby": 0}
    # The fault comes between these two. Times count from the first, and orders from the second.
    struck_ns = felt_ns = 0
    outcome, strike_after = "", options.rate * random.uniform(2, 3)
    with (
        ExitStack() as stack,
        evencast.Tape(apis[0 if "spare" in fault else 1]) as tape,
    ):
        primary, until = (
            start(stack, command, "primary", options.rate),
            time.monotonic() + PATIENCE_S,
        )
        while time.monotonic() < until:
            block = tape.receive(0.1)
            now_ns = time.time_ns()
            for order in block.orders if isinstance(block, evencast.Block) else ():
                if order.void or not (
                    order.data and order.writer and order.writer.name == name
                ):
                    continue
                label, number, submitted_ns = order.data.split()
                if int(number) != counts[label] or (
                    label == b"primary" and counts[b"standby"]
                ):
                    sys.exit(f"{fault}: {order} is doubled or out of turn")
                counts[label] += 1
                if counts == {b"primary": 1, b"standby": 0}:
                    start(stack, [*command, "--standby"], "standby", options.rate)
                if (
                    0 < felt_ns < int(submitted_ns)
                    and not outcome
                    and (label == b"standby" or not dies)
                ):
                    placed_s, final_s = (
                        (order.time_ns - struck_ns) / 1e9,
                        (now_ns - struck_ns) / 1e9,
                    )
                    outcome = f"the {label.decode()} has a place after {placed_s:.2f} s, final after {final_s:.2f} s"
                    strike(cure)
                    # What the node had held up reaches the tape meanwhile.
                    until = time.monotonic() + 3
            if not struck_ns and counts[b"primary"] > strike_after:
                struck_ns = time.time_ns()
                if dies:
                    primary.kill()
                strike(blow)
                felt_ns = time.time_ns()
    if struck_ns and not outcome:
        strike(cure)
    return outcome or f"no failover, with {counts}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("binary")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument(
        "--rate", type=int, default=500, help="the maker's orders a second"
    )
    parser.add_argument(
        "--load", type=int, default=2000, help="another member's orders a second"
    )
    parser.add_argument("--lease", type=float, default=1)
    parser.add_argument("--trials", type=int, default=5, help="of each fault")
    parser.add_argument("--fault", action="append", choices=FAULTS)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--one-city", action="store_true")
    parser.add_argument(
        "--python", action="store_true", help="in place of the Rust library"
    )
    options = parser.parse_args()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        venue = f"--nodes {options.nodes} --colluders 0 --listed --seed {options.seed} --dir {folder}/lab"
        if options.one_city:
            (folder / "city.csv").write_text(",East,West\nEast,0,1\nWest,1,0\n")
            venue += f" --rtt-matrix {folder}/city.csv"
        up = stack.enter_context(
            subprocess.Popen(
                [options.binary, "lab", "up", *venue.split()], stdout=PIPE, text=True
            )
        )
        stack.callback(up.terminate)
        if not any("The venue is ready" in line for line in up.stdout or ()):
            sys.exit("the lab did not start")
        for change in "found", "firm 0 1":
            command = [
                options.binary,
                "venue",
                "--venue",
                f"{folder}/lab/venue.toml",
                *change.split(),
            ]
            subprocess.run(command, check=True, stdout=DEVNULL)
        apis = [
            node["api"]
            for node in json.loads((folder / "lab/lab.json").read_text())["nodes"]
        ]
        start(
            stack, [options.binary, "publish", "--api", apis[2]], "load", options.load
        )
        for number, fault in enumerate(list(options.fault or FAULTS) * options.trials):
            print(
                f"{fault}: {trial(options, folder / 'lab', apis, fault, f'maker-{number}')}",
                flush=True,
            )


if __name__ == "__main__":
    main()
