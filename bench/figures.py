#!/usr/bin/env python3
"""Measures every figure that the docs give, and writes them down.

    bench/figures.py list 'attack-*'              the commands, with their cores and minutes
    bench/figures.py run 'start-*' --shard 1/4    a quarter of those, into out/figures
    bench/figures.py keep clients --machine M < F  the output of a job that was run by hand
    bench/figures.py write                        docs/figures.md, from out/figures

Each job leaves one JSON file, so the folders of several machines can be copied together.
A job whose file is there already is not run again. bench/results.tar.xz has those behind the page:
unpack it in out/.
"""

import argparse
import os
import sys
from pathlib import Path

from measured import page, runner
from measured.job import Results, select, shard

ROOT = Path(__file__).resolve().parent.parent


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("action", choices=["list", "run", "keep", "write"])
    parser.add_argument(
        "names", nargs="*", help="jobs by name or pattern, or `simulated` or `real`"
    )
    parser.add_argument(
        "--shard", default="1/1", metavar="K/N", help="the K-th of N equal shares"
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
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--docs", type=Path, default=ROOT / "docs", metavar="DIR")
    parser.add_argument("--machine", default=runner.machine(), help="for keep")
    return parser.parse_intermixed_args()


def main() -> int:
    arguments = parse()
    if arguments.action == "write":
        page.write(Results(arguments.results, page.JOBS), arguments.docs)
        return 0
    try:
        jobs = shard(
            select(page.JOBS, arguments.names), arguments.shard, arguments.cores
        )
    except ValueError as error:
        sys.exit(str(error))
    if arguments.action == "keep":
        if len(jobs) != 1:
            sys.exit("name one job to keep")
        runner.keep(jobs[0], sys.stdin.read(), arguments.machine, arguments.results)
        return 0
    if arguments.action == "list":
        for job in jobs:
            print(f"{job.name} ({job.cores} cores, {job.minutes:g} min): {job.command}")
        print(
            f"{len(jobs)} jobs, about {sum(job.cores * job.minutes for job in jobs) / 60:.1f} core-hours"
        )
        return 0
    if (
        arguments.evencast.resolve().name != "evencast"
        or not arguments.evencast.is_file()
    ):
        sys.exit(
            "--evencast must be a file called evencast, since jobs find it by that name"
        )
    failed = runner.run(
        jobs, arguments.results, arguments.evencast.resolve(), arguments.cores, ROOT
    )
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
