#!/usr/bin/env python3
"""Measures the figures of docs/figures.md.

    bench/figures.py list                               every job and its command
    bench/figures.py run 'gain-*' --jobs 9              simulations may run side by side
    bench/figures.py run 'node-*' --build old=../old:4 --build new=.   two checkouts, in turn
    bench/figures.py show                               what was measured, as tables
    bench/figures.py show --results bench/measured      the runs behind the page
    bench/plots.py COMMIT                               draws the page's plots from those

Real daemons need an idle machine of 32 cores. Build each checkout first:

    cargo build --profile dist --locked --workspace --bin evencast --example timing
    cargo build --release --locked --manifest-path bench/gossipsub/Cargo.toml
"""

import argparse
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from fnmatch import fnmatchcase
from pathlib import Path
from typing import NamedTuple

from measured.jobs import TABLES
from measured.table import Table

ROOT = Path(__file__).resolve().parent.parent
JOBS = {job: table for table in TABLES for job in table.jobs}
SEEDS = [9511, 9512, 9513]


class Outcome(NamedTuple):
    status: int
    seconds: int
    stolen_core_s: int


def stolen_core_s() -> float:
    """What a virtual machine's host has taken from its cores, which a real run's tails follow."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


@dataclass(frozen=True)
class Run:
    commit: str
    checkout: Path
    wire: str
    job: str
    seed: int
    results: Path

    @property
    def table(self) -> Table:
        return JOBS[self.job]

    @property
    def out(self) -> Path:
        return self.results / f"{self.commit}-{self.job}-{self.seed}"

    def execute(self) -> Outcome:
        shutil.rmtree(self.out, ignore_errors=True)
        self.out.mkdir(parents=True)
        path = f"{self.checkout}/target/dist:{os.environ['PATH']}:/usr/sbin"
        given = {"PATH": path, "out": str(self.out), "seed": str(self.seed)}
        given |= {"rig": str(ROOT), "wire": self.wire}
        began, stolen = time.monotonic(), stolen_core_s()
        with (self.out / "log").open("w") as log:
            status = subprocess.call(
                ["bash", "-c", self.table.jobs[self.job].replace("$out", '"$out"')],
                cwd=self.checkout,
                env=os.environ | given,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        return Outcome(
            status, round(time.monotonic() - began), round(stolen_core_s() - stolen)
        )

    def record(self, outcome: Outcome) -> None:
        for name, figures in self.table.rows(self.job, self.out).items():
            row = [self.commit, name, str(self.seed), *map(str, outcome), *figures]
            self.table.append(self.results, row)
            print(*row, sep=",", flush=True)
        if outcome.status:
            print(f"it failed: see {self.out}/log", file=sys.stderr)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("action", choices=["list", "run", "show"])
    parser.add_argument("names", nargs="*", help="jobs, by name or pattern")
    parser.add_argument("--seeds", type=int, nargs="+", default=SEEDS)
    parser.add_argument("--jobs", type=int, default=1, help="how many run at once")
    parser.add_argument(
        "--build",
        action="append",
        metavar="COMMIT=DIR[:WIRE]",
        help="a built checkout, its name in the results, and its wire if that is an earlier one;\n"
        "by default this checkout",
    )
    parser.add_argument(
        "--results", type=Path, default=ROOT / "out/figures", metavar="DIR"
    )
    return parser.parse_intermixed_args()


def select(patterns: list[str]) -> list[str]:
    jobs = []
    for pattern in patterns or ["*"]:
        matches = [job for job in JOBS if fnmatchcase(job, pattern)]
        if not matches:
            sys.exit(f"no job is called {pattern!r}; `list` shows them all")
        jobs += matches
    return list(dict.fromkeys(jobs))


def this_build() -> str:
    command = ["git", "describe", "--always", "--dirty", "--exclude=*"]
    return f"{subprocess.check_output(command, cwd=ROOT, text=True).strip()}={ROOT}"


def measure(options: argparse.Namespace) -> bool:
    """Says whether every run succeeded."""
    named = [build.partition("=") for build in options.build or [this_build()]]
    builds = [(commit, *place.partition(":")) for commit, _, place in named]
    results = options.results.resolve()
    runs = [
        Run(commit, Path(checkout).resolve(), wire, job, seed, results)
        for seed in options.seeds
        for job in select(options.names)
        for commit, checkout, _, wire in builds
    ]
    pool = ThreadPoolExecutor(options.jobs)
    futures = {pool.submit(run.execute): run for run in runs}
    try:
        for future in as_completed(futures):
            futures[future].record(future.result())
    finally:
        pool.shutdown(cancel_futures=True)
    return not any(future.result().status for future in futures)


def main() -> None:
    options = parse()
    if options.action == "list":
        for job in select(options.names):
            print(f"{job}: {JOBS[job].jobs[job]}")
    elif options.action == "show":
        for table in TABLES:
            if (options.results / f"{table.name}.csv").exists():
                print(*table.markdown(options.results), "", sep="\n")
    elif not measure(options):
        sys.exit(1)


if __name__ == "__main__":
    main()
