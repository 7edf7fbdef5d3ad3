#!/usr/bin/env python3
"""Plays each form of an attack alone, by the whole coalition, from before the start and from after it.

    bench/forms.py target/dist/evencast results --jobs 8 -- --nodes 1000 --rate 2000 --threads 4

A bundle such as `host-only` deals its forms out, so each has few players, and a lie that needs many goes unseen.
Every run is `evencast sim run` of a listed venue, with the options after `--`. Measuring begins once the venue has
settled, or after --start-limit. A late attack begins a second later. A result that is already in the directory is
kept, so use a new one for each build, venue and seed.

It fails, and names the forms, if a copy goes missing, if the early side is over 300 us once --seen-after has passed, or
if some honest node takes no orders within 60 s of the start.
"""

import argparse
import json
import math
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

VENUE = "sim run --vouch all --pin-subnets --no-twin --cipher stand-in"
LATE_START_S = 1
MOST_EARLY_US = 300
# The most that each of these figures may be.
TARGETS = {"later us": MOST_EARLY_US, "all take s": 60, "missing": 0}
# Each column's heading, and what it means.
COLUMNS = {
    "early us": "the early side at p99, of the orders until --seen-after has passed",
    "later us": "the same of the later orders",
    "until s": f"how far into the run the early side was last over {MOST_EARLY_US} us at p99",
    "head start": "the later orders' head start at p99",
    "hand-over": "their hand-over at p99",
    "80% take s": "from the cold start until senders of 80% of the flow take orders",
    "all take s": "until every honest node does",
    "all fair s": "until every honest node has said `fair`",
    "refused %": "of the honest orders",
    "missing": "copies that were lost, doubled or wrong",
    "probes/s": "honest probes in the busiest second of the busiest router",
}

# A figure is infinite if the run ended first, and absent if the build does not report it.
Row = dict[str, float]


def figures(report: Any) -> Row:
    def p99(phase: Any, name: str) -> float:
        figure = (phase[name] or {}).get("p99")
        return math.inf if figure is None else float(figure)

    (unseen, seen), start, copies = (
        report["phases"],
        report["extra"]["cold_start"],
        report["deliveries"],
    )
    times = {
        "80% take s": "most_flow_taken_s",
        "all take s": "all_taken_s",
        "all fair s": "all_fair_s",
    }
    steps = [step for step in report["series"] if step["orders"]]
    early = [step for step in steps if p99(step, "early_side_us") > MOST_EARLY_US]
    return {
        "early us": p99(unseen, "early_side_us"),
        "later us": p99(seen, "early_side_us"),
        "until s": math.inf
        if early and early[-1] is steps[-1]
        else early[-1]["until_s"]
        if early
        else 0,
        "head start": p99(seen, "head_start_us"),
        "hand-over": p99(seen, "hand_over_us"),
        "refused %": 100
        * report["refused"]
        / max(1, report["refused"] + report["orders"]),
        "missing": copies["missing"] + copies["duplicate"] + copies["wrong"],
        "probes/s": report["probes_per_s"]["router_max"],
    } | {
        name: math.inf if start[key] is None else start[key]
        for name, key in times.items()
        if key in start
    }


def play(attack: str, options: argparse.Namespace, venue: list[str]) -> Row | None:
    out = options.out / attack.replace(":", "_")
    if not (out / "report.json").exists():
        command = [
            options.program or options.evencast,
            *VENUE.split(),
            *venue,
            "--out",
            out,
        ]
        command += [
            "--scenario",
            options.out / "phases.toml",
            "--warm-up-limit",
            str(options.start_limit),
        ]
        command += ["--attack", attack] if attack != "none" else []
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        print(
            f"{attack}: {done.stderr.strip() if done.returncode else 'done'}",
            file=sys.stderr,
        )
        if done.returncode:
            return None
    return figures(json.loads((out / "report.json").read_text()))


def cell(figure: float | None) -> str:
    return (
        "-"
        if figure is None
        else "no end"
        if figure == math.inf
        else f"{figure:.{int(figure < 100)}f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("evencast")
    parser.add_argument("out", type=Path)
    parser.add_argument("--program", help="another build, to simulate with")
    parser.add_argument("--attack", default="host-only", help="whose forms to play")
    parser.add_argument(
        "--begin",
        choices=["before", "after"],
        help="only before the start, or only after it",
    )
    parser.add_argument("--start-limit", type=int, default=90, help="virtual seconds")
    parser.add_argument(
        "--seen-after",
        type=float,
        default=20,
        help="seconds allowed for seeing a late attack",
    )
    parser.add_argument(
        "--seconds", type=float, default=5, help="how long to measure after that"
    )
    parser.add_argument("--jobs", type=int, default=1)
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options, venue = parser.parse_args(sys.argv[1:split]), sys.argv[split + 1 :]

    options.out.mkdir(parents=True, exist_ok=True)
    phases = {"unseen": LATE_START_S + options.seen_after, "seen": options.seconds}
    scenario = (
        f'[[phase]]\nname = "{name}"\nseconds = {seconds}\n'
        for name, seconds in phases.items()
    )
    (options.out / "phases.toml").write_text("".join(scenario))
    listing = [
        options.evencast,
        "sim",
        "attacks",
        "--each-form",
        "--names",
        "--attack",
        options.attack,
    ]
    forms = subprocess.check_output(listing, text=True).split()
    starts = {"before": "", "after": f":start={LATE_START_S}s"}
    chosen = [it for name, it in starts.items() if options.begin in (None, name)]
    attacks = ["none", *(form + start for form in forms for start in chosen)]
    with ThreadPoolExecutor(options.jobs) as pool:
        rows = dict(
            zip(
                attacks,
                pool.map(lambda it: play(it, options, venue), attacks),
                strict=True,
            )
        )

    width = max(map(len, attacks))
    print(f"Simulated, with {' '.join(venue) or 'the default venue'}.")
    print(*(f"{name:>12}: {meaning}\n" for name, meaning in COLUMNS.items()), sep="")
    print(f"{'attack':{width}}", *(f"{name:>10}" for name in COLUMNS))
    for attack, row in rows.items():
        print(
            f"{attack:{width}}",
            *(
                [f"{cell(row.get(name)):>10}" for name in COLUMNS]
                if row
                else ["FAILED"]
            ),
        )
    print()
    for name in ("later us", "until s", "80% take s", "all take s", "probes/s"):
        if known := [
            (row[name], attack) for attack, row in rows.items() if row and name in row
        ]:
            print(f"worst {name}: {cell(max(known)[0])}, under {max(known)[1]}")
    failures = [f"{attack}: did not run" for attack, row in rows.items() if not row]
    failures += [
        f"{attack}: {name} is {cell(row[name])}, and may be {most}"
        for attack, row in rows.items()
        for name, most in TARGETS.items()
        if row and row.get(name, 0) > most
    ]
    sys.exit("\n".join(failures) or None)


if __name__ == "__main__":
    main()
