"""Figures from venues on real Linux routers."""

from collections.abc import Callable

from .job import Job, Json, Kind
from .table import Cell, Field, Row, Table, seconds, whole

RIG_CORES, AT_ONCE = 4, 10
"""A venue mostly waits, and uses about a sixth of a core, but its floods come in bursts."""
FIRST_SEED = 3001
KINDS = {
    "listed": ("Listed, ECMP branches as drawn", "--facts listed", 32, 22.0),
    "open": ("Open, branches equal", "--facts none --equal-ecmp", 5, 2.5),
}
"""With how many seeds each plays, and its minutes."""

JOBS = [
    Job(
        f"routers-{kind}",
        f"evencast routers run --seed {FIRST_SEED}-{FIRST_SEED + seeds - 1} --members 8,20 {options} "
        f"--jobs {AT_ONCE} --json $out/all.json",
        RIG_CORES,
        minutes,
        "all.json",
        Kind.APART,
    )
    for kind, (_, options, seeds, minutes) in KINDS.items()
]


def venues(counts: Callable[[Json], bool]) -> Field:
    return lambda output: sum(map(counts, output["items"]))


def worst(field: str) -> Field:
    return lambda output: max(it[field] or 0 for it in output["items"])


def row(label: str, jobs: str) -> Row:
    def count(counts: Callable[[Json], bool], most: float = 0) -> Cell:
        return Cell(jobs, venues(counts), whole, most)

    return [
        label,
        count(lambda _: True, float("inf")),
        count(lambda it: bool(it["faults"])),
        count(lambda it: it["start_s"] is None),
        Cell(jobs, worst("start_s"), seconds, 30),
        count(lambda it: (it["gain_us"] or 0) >= 500),
        Cell(jobs, worst("gain_us"), most=500),
        Cell(jobs, worst("late_us"), most=500),
        count(lambda it: bool(it["untold"])),
        count(lambda it: any("wires were behind" in fault for fault in it["faults"])),
    ]


REAL_ROUTERS = Table(
    "Venues on real Linux routers",
    "routers-*",
    "Each venue has 8 or 20 daemons, some of them liars, on a network that is drawn from a seed. "
    "These seeds were not used in development. testbed/README.md says when a venue is unfair. "
    f"Counts are over all venues, and times are the worst. {AT_ONCE} venues ran at once, and the last column "
    "counts the unfair ones whose wires fell behind. *Untold* counts those in which a late member's node "
    "did not say so. The targets are for 64 venues of each kind, so **the open venues are too few**.",
    [
        "",
        "Venues",
        "Unfair",
        "Never fair",
        "Slowest start",
        "A liar gains in",
        "Its gain",
        "Lateness",
        "Untold",
        "Lab behind",
    ],
    [row(label, f"routers-{kind}") for kind, (label, *_) in KINDS.items()],
)

TABLES = [REAL_ROUTERS]
