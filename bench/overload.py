#!/usr/bin/env python3
"""Overloads a venue of real daemons, through real clients, and holds what their traders see against the limits.

The daemons share a few cores, so that they are overloaded long before the lab is. It needs a quiet machine with
eight cores, and takes about six minutes. It exits with 1 if a limit is missed.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Report = dict[str, Any]
INFINITE = float("inf")
STEP = 1.1
STEPS = 12
# The first round of pings is timed on a crowded core. Until the second, peers of one city seem to lie apart, and
# a sender wakes for each of them.
IDLE_S = 8


@dataclass
class Figure:
    name: str
    value: float
    least: float = -INFINITE
    most: float = INFINITE

    def holds(self) -> bool:
        return self.least <= self.value <= self.most


def phase(name: str, seconds: float, rate: float, event: str = "") -> str:
    text = f'[[phase]]\nname = "{name}"\nseconds = {seconds}\nrate = {rate}\n'
    return text + (f"[[phase.event]]\n{event}\n" if event else "")


def age_ms(part: Report, quantile: str) -> float:
    age = (part["age_us"] or {}).get(quantile)
    return INFINITE if age is None else age / 1000


def refused_percent(part: Report) -> float:
    return float(100 * part["refused"] / max(1, part["orders"] + part["refused"]))


def taken_per_s(part: Report) -> float:
    return float(part["orders"] / (part["until_s"] - part["from_s"]))


@dataclass
class Lab:
    program: str
    nodes: int
    cores: int
    seed: int
    keep: Path | None

    def play(self, name: str, phases: list[str], *options: str) -> Report:
        # Dozens of daemons on one disk would wait for each other's syncs, which no real venue does.
        with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
            scenario, out = (
                Path(scratch, "scenario.toml"),
                (self.keep or Path(scratch)) / name,
            )
            scenario.write_text("".join([phase("idle", IDLE_S, 0), *phases]))
            command = [
                self.program,
                "lab",
                "run",
                "--nodes",
                str(self.nodes),
                "--daemon-cores",
                str(self.cores),
            ]
            command += [
                "--estimator",
                "direct-ping",
                "--settle",
                "1",
                "--scenario",
                str(scenario),
                "--out",
                str(out),
            ]
            command += ["--seed", str(self.seed), "--dir", str(Path(scratch, "nodes"))]
            command += options if "--flow" in options else [*options, "--flow", "even"]
            command += [] if "--colluders" in options else ["--colluders", "0"]
            run = subprocess.run(command, capture_output=True, text=True, check=False)
            if not (out / "report.json").exists():
                sys.exit(f"the lab failed:\n{run.stdout}{run.stderr}")
            report: Report = json.loads((out / "report.json").read_text())
            del report["phases"][0]
            return report

    def capacity(self, start: float) -> float:
        """The most orders a second that are taken while the median hand-over is under 50 ms and under 5% are refused.

        An order then waits about as long at its publisher, so it is 100 ms past its signed instant.
        """
        rates = [round(start * STEP**step) for step in range(STEPS)]
        parts = self.play("capacity", [phase(str(rate), 4, rate) for rate in rates])[
            "phases"
        ]
        kept_up = [
            it
            for it in parts
            if it["hand_over_us"]["p50"] < 50_000 and refused_percent(it) < 5
        ]
        if not kept_up:
            return self.capacity(start / STEP ** (STEPS - 1))
        return (
            self.capacity(rates[-1])
            if parts[-1] in kept_up
            else max(map(taken_per_s, kept_up))
        )


def recovery(lab: Lab, name: str, rate: float, trouble: str) -> Iterator[Figure]:
    phases = [phase("start", 2, rate), phase("before", 12, rate), trouble]
    report = lab.play(
        name,
        [
            *phases,
            phase("recovery", 5, rate),
            phase("after", 4, rate),
            phase("later", 8, rate),
        ],
    )
    _, before, _, _, after, later = report["phases"]
    yield Figure("timely before, %", 100 * before["timely_share"])
    for when, part in [("5-9 s", after), ("9-17 s", later)]:
        yield Figure(
            f"timely {when} after, % of that",
            100 * part["timely_share"] / before["timely_share"],
            least=95,
        )
    yield Figure("copies missing", report["deliveries"]["missing"], most=0)


def spike(lab: Lab, capacity: float) -> Iterator[Figure]:
    return recovery(
        lab, "spike", 0.75 * capacity, phase("spike", 4, 5 * 0.75 * capacity)
    )


def pause(lab: Lab, capacity: float) -> Iterator[Figure]:
    event = 'do = "pause"\nnodes = "all"\nfor_s = 4'
    return recovery(
        lab, "pause", 0.75 * capacity, phase("pause", 4, 0.75 * capacity, event)
    )


def partition(lab: Lab, capacity: float) -> Iterator[Figure]:
    event = 'do = "partition"\nnodes = "40%"\nfor_s = 4'
    return recovery(
        lab, "partition", 0.75 * capacity, phase("partition", 4, 0.75 * capacity, event)
    )


def twice(lab: Lab, capacity: float) -> Iterator[Figure]:
    report = lab.play(
        "twice", [phase("start", 3, 2 * capacity), phase("steady", 15, 2 * capacity)]
    )
    steady, taken = (
        report["phases"][1],
        [node["head_start_us"]["count"] for node in report["by_node"]],
    )
    yield Figure(
        "shown, % of the capacity", 100 * taken_per_s(steady) / capacity, least=90
    )
    yield Figure("age at p50, ms", age_ms(steady, "p50"))
    yield Figure("age at p99, ms", age_ms(steady, "p99"), most=500)
    yield Figure("age at p99 with the first 3 s, ms", age_ms(report, "p99"))
    yield Figure("refused, %", refused_percent(steady))
    yield Figure(
        "refused for another reason",
        report["refused"] - report["refused_by_reason"].get("overloaded", 0),
        most=0,
    )
    yield Figure(
        "Jain's index of the orders taken",
        sum(taken) ** 2 / len(taken) / sum(it * it for it in taken),
        least=0.95,
    )
    yield Figure("copies missing", report["deliveries"]["missing"], most=0)


def minority(
    lab: Lab, name: str, capacity: float, event: str, *options: str
) -> Iterator[Figure]:
    """The measures leave colluders out, as publishers and as readers."""
    rate = capacity / 2
    phases = [
        phase("start", 2, rate),
        phase("before", 5, rate),
        phase("during", 12, rate, event),
    ]
    report = lab.play(
        name,
        phases,
        "--colluders",
        "0.15",
        "--rate",
        str(capacity),
        "--no-twin",
        *options,
    )
    _, before, during = report["phases"]
    yield Figure("the others' orders refused", report["refused"], most=0)
    for quantile in ["p50", "p99"]:
        yield Figure(f"their age at {quantile} before, ms", age_ms(before, quantile))
        yield Figure(f"their age at {quantile} meanwhile, ms", age_ms(during, quantile))


def slow(lab: Lab, capacity: float) -> Iterator[Figure]:
    event = 'do = "pause"\nnodes = "colluders"\nfor_s = 0.4\nevery_s = 0.5'
    return minority(lab, "slow", capacity, event)


def stuff(lab: Lab, capacity: float) -> Iterator[Figure]:
    event = 'do = "burst"\nnodes = "colluders"\nload = 4\nfor_s = 12'
    return minority(lab, "stuff", capacity, event, "--attack", "cry-overload")


CASES: dict[str, Callable[[Lab, float], Iterator[Figure]]] = {
    case.__name__: case for case in [twice, spike, pause, partition, slow, stuff]
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="a release build of evencast")
    parser.add_argument("--nodes", type=int, default=50)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cores", type=int, default=1, help="that the daemons share")
    parser.add_argument(
        "--capacity", type=float, help="in orders a second [default: search for it]"
    )
    parser.add_argument("--cases", nargs="*", choices=list(CASES), default=list(CASES))
    parser.add_argument("--keep", type=Path, help="a directory for the runs' reports")
    parser.add_argument("--json", type=Path, help="write the figures here too")
    options = parser.parse_args()

    lab = Lab(options.program, options.nodes, options.cores, options.seed, options.keep)
    capacity = options.capacity or lab.capacity(8_000 * options.cores / options.nodes)
    print(f"capacity: {capacity:.0f} orders/s", flush=True)
    results: dict[str, Any] = {"capacity": capacity}
    misses = 0
    for name in options.cases:
        results[name] = {}
        for figure in CASES[name](lab, capacity):
            results[name][figure.name] = (
                figure.value if figure.value != INFINITE else None
            )
            misses += not figure.holds()
            print(
                f"{name:10} {figure.name:40} {figure.value:10.2f}{'' if figure.holds() else '  MISSED'}",
                flush=True,
            )
    if options.json:
        options.json.write_text(json.dumps(results, indent=1))
    return 1 if misses else 0


if __name__ == "__main__":
    sys.exit(main())
