"""What the checker finds in clients' records, under faults."""

from .job import Job, Json
from .table import Cell, Row, Table, whole


def check(name: str, arguments: str, minutes: float) -> Job:
    command = f"evencast check {arguments} --out $out"
    return Job(f"check-{name}", command, 8, minutes, "verdict.json", real=not arguments.startswith("sim"))


EVERYTHING = "--rosters --signers --posts 3 --retention-mib 1 --clients rust,python,websocket"
LONG = f"lab --minutes 30 --nodes 10 --rate 300 {EVERYTHING}"

RUNS = {
    "30 minutes: signers, posts, three clients": check("long", LONG, 33),
    "The same, on a busy machine": check("long-shared", LONG, 33),
    "5,000 orders/s": check("busy", "lab --minutes 3 --rate 5000 --rosters --retention-mib 1", 5),
    "30 s away": check("absence", "absence", 2),
    "Shortened routes": check("reroute", "reroute", 2),
    # By hand: $APIS names the nodes, whose machines lose power meanwhile.
    "Power cuts": check("power", "venue $APIS --credential-file $CREDENTIAL --seconds 240 --rate 1000", 5),
    "2,000 seeds": check("seeds", "sim --seeds 2000 --rosters", 4),
    "200 seeds, relays, posts": check("ways", "sim --seeds 200 --rosters --relays --posts 3", 3),
    "100 seeds, ten rounds": check("rounds", "sim --seeds 100 --rosters --rounds 10 --nodes 10 --rate 50", 2),
    "300 seeds, wrapped logs": check("gaps", "sim --seeds 300 --rosters --gaps", 3),
}

JOBS = list(RUNS.values())


def breaches(verdict: Json) -> float:
    return float(sum(verdict["broken"].values()) + len(verdict["crashes"]))


def row(label: str, job: Job) -> Row:
    counts = [Cell(job.name, f"tally.{it}", whole) for it in ("orders", "confirmed", "lost_disks")]
    return [label, *counts, Cell(job.name, breaches, whole, 0)]


TABLES = [
    Table(
        "Promises under faults",
        "check-*",
        "Seeds are **simulated**. The long runs break Confirmed at a node that is removed while catching up. "
        "The second also breaks CutOff, by 0.2 s.",
        ["Run", "Orders", "Confirmed", "Lost disks", "[Breaches](guarantees.md)"],
        [row(label, job) for label, job in RUNS.items()],
    )
]
