"""What the checker finds in clients' records, under faults."""

from .job import Job, Json, Kind
from .table import Cell, Row, Table, whole


def check(name: str, arguments: str, minutes: float) -> Job:
    command = f"evencast check {arguments} --out $out"
    if arguments.startswith("sim"):
        return Job(f"check-{name}", f"RAYON_NUM_THREADS=1 {command}", 1, minutes, "verdict.json")
    command = f"PYTHONPATH=clients/python/src {command}"
    return Job(f"check-{name}", command, 2, minutes, "verdict.json", Kind.APART)


EVERYTHING = "--rosters --signers --posts 3 --retention-mib 1 --clients rust,python,websocket"

RUNS = {
    "Real: 30 minutes with signers, posts and three clients": check(
        "long", f"lab --minutes 30 --nodes 10 --rate 300 {EVERYTHING}", 33
    ),
    "Simulated: 300 seeds": check("seeds", "sim --seeds 300 --rosters", 4.4),
    "Simulated: 200 seeds with restarts in turn": check(
        "rolling", "sim --seeds 200 --rosters --rolling", 2.7
    ),
    "Simulated: 50 seeds with relays and posts": check(
        "ways", "sim --seeds 50 --rosters --relays --posts 3", 4.6
    ),
    "Simulated: 60 seeds with wrapped logs": check("gaps", "sim --seeds 60 --rosters --gaps", 4),
}

JOBS = list(RUNS.values())


def breaches(verdict: Json) -> float:
    return float(sum(verdict["broken"].values()) + len(verdict["crashes"]))


def row(label: str, job: Job) -> Row:
    counts = [Cell(job.name, f"tally.{it}", whole) for it in ("orders", "confirmed", "lost_disks", "gaps")]
    return [label, Cell(job.name, breaches, whole, 0), *counts]


TABLES = [
    Table(
        "Promises under faults",
        "check-*",
        "The checker records what traders send and what clients get back, and counts each breach of a "
        "promise and each crash. Meanwhile nodes are killed, paused and cut off, disks "
        "are lost and clocks step, over a network that loses 5% of its packets. Members also join, leave "
        "and change their keys. A node refuses orders while it is cut off or starting, so not every "
        "order is confirmed. The real run plays one seed.",
        ["Run", "Breaches", "Orders", "Confirmed", "Lost disks", "Gaps"],
        [row(label, job) for label, job in RUNS.items()],
    )
]
