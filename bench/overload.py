#!/usr/bin/env python3
"""Overloads a venue of real daemons, through real clients, and holds what their traders see against the limits.

The daemons share a few cores, so that they are overloaded before the lab is. It needs six quiet cores, and takes about
eight minutes. It exits with 1 if a limit is missed. `--capacity 6000` plays the troubles at 4,500 orders a second.
"""

import argparse
import json
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Report = dict[str, Any]
INFINITE = float("inf")
STEP = 1.1
STEPS = 12
STEP_S = 4
MOST_LAG_MS = 2000
CLIENT_TIMEOUT_MS = 30_000
IDLE_S = 2
BEFORE_S = 6
TROUBLE_S = 4
RECOVERY_S = 5
AFTER_S = 8
LEADER_TRIES = 6


@dataclass
class Figure:
    name: str
    value: float
    least: float = -INFINITE
    most: float = INFINITE

    def holds(self) -> bool:
        return self.least <= self.value <= self.most


def phase(name: str, seconds: float, rate: float, *events: str) -> str:
    text = f'[[phase]]\nname = "{name}"\nseconds = {seconds}\nrate = {rate}\n'
    return text + "".join(f"[[phase.event]]\n{event}\n" for event in events)


def age_ms(part: Report, quantile: str) -> float:
    age = (part["age_us"] or {}).get(quantile)
    return INFINITE if age is None else age / 1000


def refused_percent(part: Report) -> float:
    return float(100 * part["refused"] / max(1, part["orders"] + part["refused"]))


def taken_per_s(part: Report) -> float:
    return float(part["orders"] / (part["until_s"] - part["from_s"]))


def outcomes(report: Report, has_deaths: bool = False) -> Iterator[Figure]:
    """A node that dies for good never tells its traders of their last orders."""
    traders = report["extra"]["traders"]
    yield Figure(
        "orders left unknown",
        traders.get("unknown", 0),
        most=INFINITE if has_deaths else 0,
    )
    yield Figure(
        "the slowest confirmation, ms",
        (traders["confirmation_us"]["max"] or INFINITE) / 1000,
        most=CLIENT_TIMEOUT_MS,
    )
    yield Figure("copies missing", report["deliveries"]["missing"], most=0)


@dataclass
class Venue:
    """A venue whose orders have begun to flow."""

    program: str
    folder: Path
    nodes: int
    began: float

    def tapes(self, at_s: float, step: int = 1) -> dict[int, Report]:
        """Waits until `at_s`, and asks every `step`th node about its tape. Dead nodes are left out."""
        time.sleep(max(0, self.began + at_s - time.monotonic()))
        tapes = {}
        for node in range(0, self.nodes, step):
            api = f"unix:{self.folder}/{node}/api.sock"
            command = [self.program, "status", "--json", "--api", api]
            answer = subprocess.run(command, capture_output=True, check=False).stdout
            if answer:
                tapes[node] = json.loads(answer)["tape"]
        return tapes

    def lag_ms(self, at_s: float) -> float:
        """How far the tape is behind at that time, at the median of a few nodes."""
        return float(
            statistics.median(it["lag_ms"] for it in self.tapes(at_s, step=6).values())
        )

    def leader(self, at_s: float) -> int:
        """The clerk that sent the most in the second before, since it sends every proposal to all the others."""
        first, last = self.tapes(at_s - 1), self.tapes(at_s - 0.4)
        return max(
            last, key=lambda it: last[it]["bytes_sent"] - first[it]["bytes_sent"]
        )


class WrongVictim(Exception):
    def __init__(self, leader: int) -> None:
        self.leader = leader


@dataclass
class Lab:
    program: str
    nodes: int
    cores: int
    seed: int
    keep: Path | None

    def play(
        self,
        name: str,
        phases: list[str],
        *options: str,
        lags_at_s: Sequence[float] = (),
        check: Callable[[Venue], None] = lambda _: None,
    ) -> Report:
        """The lab's report, with the tape's lag at those times as `lags_ms`."""
        # Dozens of daemons on one disk would wait for each other's syncs, which no real venue does.
        with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
            scenario, folder = Path(scratch, "scenario.toml"), Path(scratch, "nodes")
            out = (self.keep or Path(scratch)) / name
            scenario.write_text("".join([phase("idle", IDLE_S, 0), *phases]))
            venue = (
                f"--nodes {self.nodes} --daemon-cores {self.cores} --seed {self.seed}"
            )
            venue += " --estimator direct-ping --relaxed --settle 1 --flow even"
            command: list[str | Path] = [
                self.program,
                "lab",
                "run",
                *venue.split(),
                *options,
            ]
            command += ["--scenario", scenario, "--out", out, "--dir", folder]
            command += [] if "--colluders" in options else ["--colluders", "0"]
            said = ""
            with subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            ) as lab:
                try:
                    for line in lab.stdout or ():
                        said += line
                        if "orders are flowing (0%)" in line:
                            began = time.monotonic() + IDLE_S
                            live = Venue(self.program, folder, self.nodes, began)
                            check(live)
                            lags_ms = [live.lag_ms(it) for it in lags_at_s]
                except BaseException:
                    lab.send_signal(signal.SIGINT)
                    lab.communicate()
                    raise
            if not (out / "report.json").exists():
                sys.exit(f"the lab failed:\n{said}")
            report: Report = json.loads((out / "report.json").read_text())
            return report | {"phases": report["phases"][1:], "lags_ms": lags_ms}

    def capacity(self, start: float) -> float:
        """The most orders a second with under 5% refused, and a median hand-over under 50 ms."""
        rates = [round(start * STEP**step) for step in range(STEPS)]
        phases = [phase(str(rate), STEP_S, rate) for rate in rates]
        parts = self.play("capacity", phases)["phases"]
        kept_up = [
            it
            for it in parts
            if it["hand_over_us"]["p50"] < 50_000 and refused_percent(it) < 5
        ]
        if not kept_up:
            if start < 1:
                sys.exit("even an idle venue is too much for these cores")
            return self.capacity(start / STEP ** (STEPS - 1))
        if parts[-1] in kept_up:
            return self.capacity(rates[-1])
        return max(map(taken_per_s, kept_up))


def recovery(
    lab: Lab,
    name: str,
    rate: float,
    *events: str,
    trouble_s: float = TROUBLE_S,
    load: float = 1,
    meanwhile: tuple[str, ...] = (),
    check: Callable[[Venue], None] = lambda _: None,
) -> Iterator[Figure]:
    """The trouble is the `events`, and `load` times the rate. The events of `meanwhile` begin with the flow."""
    phases = [
        phase("start", 2, rate, *meanwhile),
        phase("before", BEFORE_S - 2, rate),
        phase(name, trouble_s, load * rate, *events),
        *(phase(f"second {it + 1}", 1, rate) for it in range(RECOVERY_S)),
        phase("after", AFTER_S / 2, rate),
        phase("later", AFTER_S / 2, rate),
    ]
    due_s = BEFORE_S + trouble_s + RECOVERY_S
    times = [due_s, due_s + AFTER_S - 1]
    report = lab.play(name, phases, "--rate", str(rate), lags_at_s=times, check=check)
    _, before, *_, after, later = report["phases"]
    yield Figure("timely before, %", 100 * before["timely_share"])
    for when, part in [("5-9 s", after), ("9-13 s", later)]:
        yield Figure(f"timely {when} after, %", 100 * part["timely_share"], least=99)
    yield Figure("the tape's lag 5 s after, ms", report["lags_ms"][0])
    yield Figure(
        "the tape's lag 12 s after, ms", report["lags_ms"][1], most=MOST_LAG_MS
    )
    yield from outcomes(report, has_deaths=any('"kill"' in it for it in events))


def spike(lab: Lab, capacity: float) -> Iterator[Figure]:
    return recovery(lab, "spike", 0.75 * capacity, load=5)


def pause(lab: Lab, capacity: float) -> Iterator[Figure]:
    event = f'do = "pause"\nnodes = "all"\nfor_s = {TROUBLE_S}'
    return recovery(lab, "pause", 0.75 * capacity, event)


def partition(lab: Lab, capacity: float) -> Iterator[Figure]:
    event = f'do = "partition"\nnodes = "40%"\nfor_s = {TROUBLE_S}'
    return recovery(lab, "partition", 0.75 * capacity, event)


def death(
    lab: Lab, name: str, rate: float, nodes: str, **more: Any
) -> Iterator[Figure]:
    return recovery(
        lab, name, rate, f'do = "kill"\nnodes = "{nodes}"', trouble_s=0.01, **more
    )


def busiest(lab: Lab, capacity: float) -> Iterator[Figure]:
    """Node 0 sends a quarter of the flow until it dies."""
    more = f'do = "burst"\nnodes = 0\nload = {1 / 3}\nfor_s = {BEFORE_S}'
    return death(lab, "busiest", 0.75 * 0.75 * capacity, "0", meanwhile=(more,))


def leader(lab: Lab, capacity: float) -> Iterator[Figure]:
    """A scenario names its victim ahead. If another clerk leads when the time comes, the run begins again with that one."""
    victim = 3

    def check(venue: Venue) -> None:
        if (found := venue.leader(BEFORE_S)) != victim:
            raise WrongVictim(found)

    for _ in range(LEADER_TRIES):
        try:
            return iter(
                list(death(lab, "leader", 0.75 * capacity, str(victim), check=check))
            )
        except WrongVictim as wrong:
            victim = wrong.leader
    return iter([Figure("runs that killed the leader", 0, least=1)])


def quarter(lab: Lab, capacity: float) -> Iterator[Figure]:
    return death(lab, "quarter", 0.75 * capacity, "25%")


def twice(lab: Lab, capacity: float) -> Iterator[Figure]:
    report = lab.play(
        "twice",
        [phase("start", 3, 2 * capacity), phase("steady", 15, 2 * capacity)],
        lags_at_s=[17.5],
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
    yield Figure(
        "the tape's lag at the end, ms", report["lags_ms"][0], most=MOST_LAG_MS
    )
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
    yield from outcomes(report)


def swamp(lab: Lab, capacity: float) -> Iterator[Figure]:
    """Ten times the capacity, from the venue's first order."""
    phases = [phase("start", 5, 10 * capacity), phase("steady", 5, 10 * capacity)]
    phases += [
        phase("recovery", RECOVERY_S, 0.75 * capacity),
        phase("after", AFTER_S / 2, 0.75 * capacity),
    ]
    report = lab.play("swamp", phases, lags_at_s=[10, 15])
    start, steady, _, after = report["phases"]
    yield Figure("age at p99 in the first 5 s, ms", age_ms(start, "p99"))
    yield Figure("age at p99 in the next 5 s, ms", age_ms(steady, "p99"), most=500)
    yield Figure(
        "shown, % of the capacity", 100 * taken_per_s(steady) / capacity, least=90
    )
    yield Figure("the tape's lag at the end, ms", report["lags_ms"][0])
    yield Figure("the tape's lag 5 s after, ms", report["lags_ms"][1])
    yield Figure("timely 5-9 s after, %", 100 * after["timely_share"], least=99)
    yield from outcomes(report)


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
    case.__name__: case
    for case in [
        twice,
        spike,
        pause,
        partition,
        busiest,
        leader,
        quarter,
        swamp,
        slow,
        stuff,
    ]
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="a release build of evencast")
    parser.add_argument("--nodes", type=int, default=28)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cores", type=int, default=4, help="that the daemons share")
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
