#!/usr/bin/env python3
"""Runs a large venue on many machines under `host-only`, through the two faults of peak-faults.toml.

    bench/lab/large.py full plan --count 200                    # which machine to cut, and the simulator's command
    bench/lab/large.py full part --machines LIST --place N      # on every machine, and again after the power cut
    bench/lab/large.py full await                               # on the first: returns when orders begin to flow
    bench/lab/large.py full judge                               # on the first, once its part has ended
    bench/lab/large.py full rehearse --count 8 --nodes 32 --rate 200     # all of that, with every hub on loopback

Cut the power of the machine that `plan` names 32 s after `await` returns, and start its part again 5 s later. Its
--dir must be on the disk that loses its unsynced writes. The others' is best in memory. Each part leaves its
daemons' logs in --out, with their status every 2 s.
"""

import argparse
import json
import re
import shlex
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, NamedTuple

from watch import watch

# Daemons and orders a second.
RUNS = {"full": (1000, 20_000), "wide": (4000, 2000)}
VENUE = "--vouch all --pin-subnets --attack host-only --no-twin --flow capped --district-gap 10"
LAB = "--relaxed --couriers 2 --check 4 --start-anyway"
CUT_AT_S, DOWN_FOR_S = 32, 5
FLOWING = "orders are flowing"


class Seat(NamedTuple):
    place: int
    clerks: int
    share: float
    cities: list[str]


def venue(args: argparse.Namespace) -> list[str]:
    nodes, rate = RUNS[args.run]
    return f"--nodes {args.nodes or nodes} --rate {args.rate or rate} --seed {args.seed} {VENUE}".split()


def seats(args: argparse.Namespace) -> list[Seat]:
    command = [
        args.program,
        "lab",
        "run",
        *venue(args),
        "--seconds",
        "0.1",
        "--seats",
        "--districts",
        str(args.count),
    ]
    rows = [
        line.split(" ", 4)
        for line in subprocess.check_output(command, text=True).splitlines()[1:]
    ]
    return [Seat(int(it[0]), int(it[2]), float(it[3]), it[4].split(",")) for it in rows]


def scenario(machines: list[Seat]) -> tuple[str, list[str]]:
    """Its text for these machines, and the cities that it cuts off."""
    text = Path(__file__).with_name("peak-faults.toml").read_text()
    listed = re.findall(r"^nodes = (.*)$", text, re.MULTILINE)[0]
    cities = [
        city for city in json.loads(listed) if any(city in it.cities for it in machines)
    ]
    return text.replace(listed, json.dumps(cities)), cities


def write_scenario(args: argparse.Namespace) -> Path:
    args.out.mkdir(parents=True, exist_ok=True)
    (path := args.out / "peak-faults.toml").write_text(scenario(seats(args))[0])
    return path


def victim(args: argparse.Namespace) -> int:
    """The machine with the most honest clerks, but for the first, which writes the report, and those of Asia."""
    machines = seats(args)
    _, asia = scenario(machines)
    return max(
        (it for it in machines[1:] if not set(it.cities) & set(asia)),
        key=lambda it: it.clerks,
    ).place


def plan(args: argparse.Namespace) -> None:
    busiest = sorted(seats(args), key=lambda it: -it.share)[:8]
    print(f"Cut the power of machine {victim(args)}.")
    print(
        f"Give the best machines to places {[it.place for it in busiest]}, which publish most."
    )
    seating = f"--districts {args.count} --shared-hosts --send-threads 2 --scenario {write_scenario(args)}"
    print(
        "The simulator's figure:",
        shlex.join([args.program, "sim", "run", *venue(args), *seating.split()]),
    )


def start_part(
    args: argparse.Namespace, place: int, folder: Path
) -> subprocess.Popen[bytes]:
    own = f"--machines {args.machines} --place {place} --sample {args.sample} --start-limit {args.start_limit}"
    command = [
        args.program,
        "lab",
        "run",
        *venue(args),
        *LAB.split(),
        *own.split(),
    ]
    paths = [
        "--scenario",
        args.out / "peak-faults.toml",
        "--dir",
        folder,
        "--out",
        args.out,
    ]
    with (args.out / f"part-{place}.log").open("a") as log:
        return subprocess.Popen([*command, *paths], stdout=log, stderr=log)


def part(args: argparse.Namespace) -> None:
    args.count = len(args.machines.split(","))
    write_scenario(args)
    lab = start_part(args, args.place, args.dir)
    watch(lab, args.dir, args.out)
    sys.exit(lab.wait())


def await_orders(args: argparse.Namespace) -> None:
    log, give_up_at = args.out / "part-0.log", time.monotonic() + args.start_limit + 120
    while FLOWING not in (text := log.read_text() if log.exists() else ""):
        if "error:" in text or time.monotonic() > give_up_at:
            sys.exit(f"no order has flowed:\n{text}")
        time.sleep(0.1)


def rehearse(args: argparse.Namespace) -> None:
    """A hub that is killed here loses its nodes' disks too."""
    ports = [socket.create_server(("127.0.0.1", 0)) for _ in range(args.count)]
    args.machines = ",".join(f"127.0.0.1:{it.getsockname()[1]}" for it in ports)
    for port in ports:
        port.close()
    for old in [*args.out.glob("part-*.log"), *args.out.glob("report.json")]:
        old.unlink()
    write_scenario(args)
    cut = victim(args)

    def start(place: int) -> subprocess.Popen[bytes]:
        return start_part(args, place, Path(f"{args.dir}-{place}"))

    parts = [start(place) for place in range(args.count)]
    try:
        await_orders(args)
        time.sleep(CUT_AT_S)
        parts[cut].kill()
        parts[cut].wait()
        time.sleep(DOWN_FOR_S)
        parts[cut] = start(cut)
        for it in parts:
            it.wait()
    finally:
        for it in parts:
            it.kill()
    judge(args)


def judge(args: argparse.Namespace) -> None:
    """Shares are of the nodes that were never cut off or lost, except in the last phase."""
    report: dict[str, Any] = json.loads((args.out / "report.json").read_text())
    lab, tape, others = (report["extra"][name] for name in ["lab", "tape", "others"])
    phases = {it["name"]: it["timely_share"] or 0 for it in others["phases"]}
    cut_at_s = lab["outages"][0]["from_s"] if lab["outages"] else None
    back_at_s = (lab["outages"] and lab["outages"][0]["until_s"]) or 0
    since_back = [
        it
        for it in others["series"]
        if back_at_s + 5 <= it["from_s"] < 50 and it["orders"]
    ]
    timely_since_back = sum(
        it["timely_share"] * it["orders"] for it in since_back
    ) / max(sum(it["orders"] for it in since_back), 1)
    head_start = next(
        it["head_start_us"] for it in others["phases"] if it["name"] == "before"
    )
    steady = report["extra"].get("steady", others)
    most = [
        (
            "share refused",
            others["refused"] / (others["orders"] + others["refused"]),
            0.001,
        ),
        (
            "share refused on machines that lost under a quarter of their time",
            steady["refused"] / (steady["orders"] + steady["refused"]),
            0.001,
        ),
        ("promises broken", len(report["extra"]["promises"]["broken"]), 0),
        ("copies missing", others["missing"], 0),
        (
            "confirmed orders that are not on the tape once",
            tape["confirmed_but_not_taped_once"],
            0,
        ),
        ("nodes without the last block", tape["nodes_without_last_block"], 0),
        ("versions of the last block", tape["versions_of_last_block"], 1),
        (
            "seconds to confirm at p99",
            others["confirmation_us"]["p99"] / 1e6,
            1.5,
        ),
        ("share untimely before the faults", 1 - phases["before"], 0.001),
        (
            "share untimely from 5 s after the machine's return",
            1 - timely_since_back,
            0.001,
        ),
        (
            "share untimely from 5 s after the cut, of all",
            1 - (report["phases"][-1]["timely_share"] or 0),
            0.001,
        ),
        (
            "seconds until every node took orders and was fair",
            lab["ready_after_s"],
            120,
        ),
        ("ms of head start at p50 before the faults", head_start["p50"] / 1e3, 1),
        ("ms of head start at p99", head_start["p99"] / 1e3, 5),
    ]
    for name, figure, limit in most:
        print(
            f"{'ok    ' if figure <= limit else 'MISSED'} {name}: {figure:.4g}, and at most {limit}"
        )
    print(
        f"The lab was {lab['lateness_us']['p99']} us late at p99. A machine was lost at {cut_at_s} s."
    )
    for name, circle in [("others", others), ("steadier machines", steady)]:
        real, punctual = (
            circle[it]["before"] for it in ["phases_us", "phases_less_lateness_us"]
        )
        print(
            f"Before the faults, the {name} had a head start of {real['p50']} / {real['p99']} us at p50 / p99, "
            f"and {punctual['p50']} / {punctual['p99']} less the lab's lateness."
        )
    print(*report["notes"], sep="\n")
    sys.exit(cut_at_s is None or any(figure > limit for _, figure, limit in most))


def main() -> None:
    steps = {
        "plan": plan,
        "part": part,
        "await": await_orders,
        "judge": judge,
        "rehearse": rehearse,
    }
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument(
        "run", choices=RUNS, help="1,000 daemons at 20,000 orders/s, or 4,000 at 2,000"
    )
    parser.add_argument("step", choices=steps)
    parser.add_argument("--program", default="target/dist/evencast")
    parser.add_argument("--count", type=int, default=200, help="machines")
    parser.add_argument("--machines", help="HOST:PORT,...")
    parser.add_argument("--place", type=int)
    parser.add_argument(
        "--dir",
        type=Path,
        default=Path("/dev/shm/evencast-large"),
        help="the nodes' disks",
    )
    parser.add_argument(
        "--out", type=Path, default=Path("evencast-run"), help="the logs and the report"
    )
    parser.add_argument("--nodes", type=int, help="in place of the run's own")
    parser.add_argument("--rate", type=int, help="the same")
    parser.add_argument("--seed", type=int, default=7101)
    parser.add_argument("--sample", type=int, default=8)
    parser.add_argument("--start-limit", type=int, default=180)
    args = parser.parse_args()
    if args.step == "part" and (args.machines is None or args.place is None):
        parser.error("`part` needs --machines and --place")
    steps[args.step](args)


if __name__ == "__main__":
    main()
