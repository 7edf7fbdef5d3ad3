#!/usr/bin/env python3
"""Measures the set of figures from which docs/figures.md takes its tables.

    bench/figures.py list 'attack-*'    the commands, with their cores and minutes
    bench/figures.py plan               when each job would start, and on which cores
    bench/figures.py run                the whole set, into out/figures
    bench/figures.py write              every table, as out/figures/tables.md

The set takes under 45 minutes on an otherwise idle machine of 32 cores and 120 GB. Build first:

    cargo build --release --locked
    cargo build --release --locked --manifest-path bench/gossipsub/Cargo.toml

Each job leaves one JSON file, which names the commit that was measured, and the page shows the
results of one commit only. A job that has a result of this commit is not run again, so a run
that was stopped can be continued. bench/results.tar.xz has the results behind the page: unpack
it in out/.
"""

import argparse
import signal
import sys
from pathlib import Path

from measured import order, page, speed
from measured.job import Job, Results, select
from measured.runner import Runner, head, this_machine
from measured.schedule import Schedule, timeline

ROOT = Path(__file__).resolve().parent.parent


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("action", choices=["list", "plan", "run", "write"])
    parser.add_argument(
        "names",
        nargs="*",
        help="jobs by name or pattern, or `simulated`, `apart` or `quiet`",
    )
    parser.add_argument(
        "--minutes",
        type=float,
        default=45,
        help="start no job that would end later, but for those behind the headlines (45; or inf)",
    )
    parser.add_argument(
        "--results", type=Path, default=ROOT / "out/figures", metavar="DIR"
    )
    parser.add_argument(
        "--evencast",
        type=Path,
        default=ROOT / "target/release/evencast",
        metavar="FILE",
    )
    parser.add_argument(
        "--commit",
        default=head(ROOT),
        help="the one that was built; by default the last that changed the code",
    )
    return parser.parse_intermixed_args()


def show(jobs: list[Job]) -> None:
    for job in jobs:
        print(f"{job.name} ({job.cores} cores, {job.minutes:.1f} min): {job.command}")
    hours = sum(job.cores * job.minutes for job in jobs) / 60
    print(f"{len(jobs)} jobs, about {hours:.1f} core-hours")


def plan(schedule: Schedule) -> None:
    last = 0.0
    for start, job, cores in timeline(schedule):
        end = start + job.minutes
        last = max(last, end)
        print(
            f"{start:4.1f} to {end:4.1f} min, on cores {cores[0]}-{cores[-1]}: {job.name}"
        )
    print(f"about {last:.0f} minutes")


def write(arguments: argparse.Namespace) -> int:
    results = Results(arguments.results, order.JOBS, arguments.commit)
    if len(results.missing) == len(order.JOBS):
        raise ValueError(f"{arguments.results} has no result of {arguments.commit}")
    page.write(results, arguments.results)
    if results.missing:
        print("with no result of this commit:", *results.missing, file=sys.stderr)
    return 1 if results.missing else 0


def run(arguments: argparse.Namespace, schedule: Schedule) -> list[Job]:
    evencast = arguments.evencast.resolve()
    if evencast.name != "evencast" or not evencast.is_file():
        raise ValueError(
            "--evencast must be a file called evencast, since jobs find it by that name"
        )
    if (
        any(speed.PEER in it.command for it in schedule.waiting)
        and not (ROOT / speed.PEER).is_file()
    ):
        raise ValueError(f"{speed.PEER} is not built; --help has the command")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    return Runner(ROOT, evencast, arguments.commit, arguments.results).run(schedule)


def act(arguments: argparse.Namespace) -> int:
    is_commit = len(arguments.commit) >= 7 and arguments.commit.isalnum()
    if arguments.action in ("run", "write") and not is_commit:
        raise ValueError("give the hash of the one commit that was built with --commit")
    if arguments.action == "write":
        return write(arguments)
    jobs = select(order.JOBS, arguments.names)
    if arguments.action == "list":
        show(jobs)
        return 0
    missing = Results(arguments.results, jobs, arguments.commit).missing
    jobs = [job for job in jobs if job.name in missing]
    essential = select(order.JOBS, order.ESSENTIAL)
    schedule = Schedule(jobs, this_machine(), essential, arguments.minutes)
    failed = []
    if arguments.action == "run":
        failed = run(arguments, schedule)
    else:
        plan(schedule)
    for job, lack in schedule.left_out.items():
        print(f"{job.name} is left out for want of {lack}", file=sys.stderr)
    for job in failed:
        print(
            f"{job.name} failed: see {arguments.results / job.name}.log",
            file=sys.stderr,
        )
    return 1 if failed or schedule.left_out else 0


if __name__ == "__main__":
    try:
        sys.exit(act(parse()))
    except ValueError as error:
        sys.exit(str(error))
    except KeyboardInterrupt:
        sys.exit("stopped; the same command continues from here")
