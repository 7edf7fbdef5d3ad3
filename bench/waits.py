#!/usr/bin/env python3
"""Where a lab venue's time goes: what each kind of thread computed, and how long it waited for a core.

    bench/waits.py PROGRAM --nodes 100 --rate 4000 --seconds 4 [any other option of `lab run`]

With --calls it also counts system calls for half a second, which needs perf and slows the run.
"""

import argparse
import collections
import json
import re
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

CALLS_S = 0.5


def family(pid: int) -> list[int]:
    children = (
        path.read_text().split()
        for path in Path(f"/proc/{pid}/task").glob("*/children")
    )
    return [
        pid,
        *(
            member
            for some in children
            for child in some
            for member in family(int(child))
        ),
    ]


def kind(thread: str) -> str:
    return thread.strip().removeprefix("evencast-").rstrip("0123456789-")


def threads(pid: int) -> dict[Path, str]:
    tasks = (
        task
        for member in family(pid)
        for task in Path(f"/proc/{member}/task").iterdir()
    )
    return {task / "schedstat": kind((task / "comm").read_text()) for task in tasks}


def sample(paths: dict[Path, str]) -> dict[Path, tuple[float, list[int]]]:
    """Each has its own time, since reading thousands takes long on a busy machine."""
    found = {}
    for path in paths:
        try:
            found[path] = (
                time.monotonic(),
                [int(word) for word in path.read_text().split()],
            )
        except OSError:
            continue
    return found


def print_threads(pid: int, seconds: float) -> None:
    paths, began = threads(pid), time.monotonic()
    before = sample(paths)
    time.sleep(max(0.0, began + seconds - time.monotonic()))
    sums: dict[str, list[float]] = collections.defaultdict(lambda: [0.0, 0.0, 0.0])
    for path, (at, usage) in sample(paths).items():
        if path in before:
            since, earlier = before[path]
            for place in range(3):
                sums[paths[path]][place] += (usage[place] - earlier[place]) / (
                    at - since
                )
    print("threads: cores, waiting for one, turns/s, us a turn")
    for name, (ran, waited, turns) in sorted(
        sums.items(), key=lambda item: -item[1][0]
    ):
        if ran > 3e7:
            print(
                f"  {name} {ran / 1e9:.2f} {waited / 1e9:.2f} {turns:.0f} {ran / 1e3 / max(turns, 1):.0f}"
            )


def print_calls(pid: int, folder: Path) -> None:
    data, pids = str(folder / "perf.data"), ",".join(map(str, family(pid)))
    record = ["perf", "record", "-q", "-e", "raw_syscalls:sys_enter", "-o", data]
    subprocess.run(
        [*record, "-p", pids, "--", "sleep", str(CALLS_S)],
        check=True,
        capture_output=True,
    )
    lines = subprocess.check_output(
        ["perf", "script", "-i", data, "-F", "comm,trace"], text=True
    )
    counts = collections.Counter(
        (kind(name), number) for name, number in re.findall(r"(\S+)\s+NR (\d+)", lines)
    )
    print(
        "calls/s by number:",
        *(
            f"{it[0]}/{it[1]}={count / CALLS_S:.0f}"
            for it, count in counts.most_common(24)
        ),
    )


def print_report(report: dict[str, Any]) -> None:
    lab, totals = report["extra"]["lab"], report["extra"]["nodes_own_totals"]
    spans = {
        name: report[f"{name}_us"]
        for name in ["head_start", "added_delay", "hand_over", "repair"]
    }
    spans |= {f"lab's {name}": lab[f"{name}_us"] for name in ["intake_lag", "lateness"]}
    spans["head start less that"] = lab["head_start_less_lateness_us"]
    for name, span in spans.items():
        if span and span["count"]:
            print(
                f"{name} ms",
                "/".join(f"{span[at] / 1e3:.2f}" for at in ["p50", "p90", "p99"]),
                end="; ",
            )
    print(
        f"\nrefused {report['refused']}; {report['deliveries']}; {lab['packets_per_s']:.0f} packets/s;",
        end=" ",
    )
    print(
        f"{report['extra']['cost']['cores_used_by_nodes']:.1f} cores; the hub keeps {lab['cores_kept_by_hub']}"
    )
    names = [
        "batches_direct",
        "batches_relayed",
        "batches_moved",
        "batches_repeated",
        "copies_repeated",
        "fetches_sent",
    ]
    print(
        *(f"{name}={totals['protocol'][name]}" for name in names),
        "copies by lateness",
        totals["lateness"]["copies"],
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program")
    parser.add_argument("--seconds", type=float, default=4)
    parser.add_argument("--calls", action="store_true")
    options, rest = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as folder:
        command = [
            options.program,
            "lab",
            "run",
            "--out",
            folder,
            "--seconds",
            f"{options.seconds:g}",
            *rest,
        ]
        with subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        ) as lab:
            assert lab.stderr
            said = []
            for line in lab.stderr:
                said.append(line)
                if "orders are flowing" in line:
                    print_calls(
                        lab.pid, Path(folder)
                    ) if options.calls else print_threads(
                        lab.pid, options.seconds * 0.7
                    )
                    break
            said.extend(lab.stderr)
        if lab.returncode:
            raise SystemExit("".join(said[-5:]))
        print_report(json.loads(Path(folder, "report.json").read_text()))


if __name__ == "__main__":
    main()
