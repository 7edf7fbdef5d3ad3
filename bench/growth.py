#!/usr/bin/env python3
"""Shows how a node's memory, handshakes and idle traffic grow with the roster.

    bench/growth.py target/dist/evencast results

Memory is a real daemon's, under the same flow at every size. Its distances are given, so it has no tracker. Hellos and
idle traffic come from a simulated start of a listed venue, which at 10,000 members needs about 100 GB. A result that is
already in the directory is kept, so the simulations can be made elsewhere.
"""

import argparse
import json
import subprocess
from pathlib import Path
from typing import Any

DAEMON = "bench node --role ordinary --rate 1000 --seconds 5"
SIMULATION = "sim run --rate 1 --seconds 1 --vouch all --pin-subnets --cipher stand-in --warm-up-least 100"


def result(evencast: str, command: str, members: int, file: Path) -> Any:
    if not file.exists():
        more = ["--nodes", str(members), "--out", str(file.parent)]
        subprocess.run(
            [evencast, *command.split(), *more], stdout=subprocess.DEVNULL, check=True
        )
    return json.loads(file.read_text())


def of_daemon(evencast: str, members: int, out: Path) -> dict[str, float]:
    file = out / f"daemon-{members}" / "node.json"
    [node] = result(evencast, DAEMON, members, file)["nodes"]
    return {"Peak memory, MiB": node["peak_memory_mib"]}


def of_simulation(evencast: str, members: int, out: Path) -> dict[str, float]:
    file = out / f"simulated-{members}" / "report.json"
    extra = result(evencast, SIMULATION, members, file)["extra"]
    return {
        "Hellos sent, simulated": extra["hellos_per_node"],
        "Idle datagrams/s out, simulated": extra["idle_node"]["datagrams_per_s_out"],
        "Idle Mbit/s out, simulated": extra["idle_node"]["mbit_s_out"],
    }


def main() -> None:
    parts = {"daemon": of_daemon, "simulation": of_simulation}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("evencast")
    parser.add_argument("out", type=Path)
    parser.add_argument("--members", type=int, nargs="+", default=[400, 4000, 10_000])
    parser.add_argument("--only", choices=parts)
    args = parser.parse_args()
    print("| Members |", " | ".join(f"{it:,}" for it in args.members), "|")
    print("|---" * (1 + len(args.members)) + "|")
    for part in [parts[args.only]] if args.only else parts.values():
        columns = [part(args.evencast, members, args.out) for members in args.members]
        for name in columns[0]:
            cells = " | ".join(f"{round(it[name], 2):,}" for it in columns)
            print(f"| {name} | {cells} |", flush=True)


if __name__ == "__main__":
    main()
