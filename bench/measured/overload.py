"""Venues that are offered more than they can take: real daemons, and bursts in the simulator."""

from .job import Job, Kind
from .simulated import SEEDS, in_phase, refused_in, runs
from .table import Cell, Table, digits, percent, whole

REAL = "bench/overload.py evencast --json $out/report.json"
PINGS = "--estimator direct-ping"
EVERYONE = "--flow even --rate 10000 --colluders 0 --scenario bench/measured/all-burst.toml"

JOBS = [
    *(Job(f"overload-{seed}", f"{REAL} --seed {seed}", 8, 5, kind=Kind.QUIET) for seed in SEEDS),
    *runs("bursts-all", 300, f"{PINGS} {EVERYONE}", 3.3, gib=4),
]


def points(value: float) -> str:
    return f"{digits(value)}%"


def millis(value: float) -> str:
    return f"{digits(value)} ms"


def recovery(case: str) -> Cell:
    return Cell("overload-*", f"{case}.timely 5-9 s after, % of that", points, least=95)


def refusals(case: str) -> Cell:
    return Cell("overload-*", f"{case}.the others' orders refused", whole, most=0)


def burst(label: str, phase: str, most_us: float = 1000) -> list[str | Cell]:
    return [
        label,
        Cell("bursts-*", in_phase(phase, "head_start_us", "p99"), most=most_us),
        Cell("bursts-*", refused_in(phase), percent, most=0.001),
        Cell("bursts-*", in_phase(phase, "added_delay_us", "p99"), most=10_000),
        Cell("bursts-*", in_phase(phase, "hand_over_us", "p99")),
    ]


TABLES = [
    Table(
        "Overload",
        "overload-*",
        "Fifty daemons share one core, and real clients offer them orders. The three troubles come at 75% of "
        "the capacity, and last 4 s. The three seeds run side by side, with no simulation beside them. "
        "testbed/README.md defines the measures.",
        ["", "Measured", "Target"],
        [
            ["Capacity, orders/s", Cell("overload-*", "capacity", whole, least=0), ""],
            ["Timely share 5-9 s after a fivefold spike, against before", recovery("spike"), "95%"],
            ["The same after a pause of all nodes", recovery("pause"), "95%"],
            ["The same after a partition", recovery("partition"), "95%"],
            [
                "At twice the capacity: shown, as a share of the capacity",
                Cell("overload-*", "twice.shown, % of the capacity", points, least=90),
                "90%",
            ],
            ["Their age at p99", Cell("overload-*", "twice.age at p99, ms", millis, most=500), "500 ms"],
            [
                "How evenly publishers' orders are taken, by Jain's index",
                Cell("overload-*", "twice.Jain's index of the orders taken", digits, least=0.95),
                "0.95",
            ],
            ["Honest orders refused, while 15% of the members are slow", refusals("slow"), "0"],
            ["The same, while they cry overload and offer four times the capacity", refusals("stuff"), "0"],
        ],
    ),
    Table(
        "A burst from every node",
        "bursts-*",
        "300 nodes ping their peers on `clean`. For 0.6 s their flow goes from 10,000 to 150,000 orders/s, "
        "which is about twice what a host can read. Times are at p99. The target is 5 ms from one second "
        "after the burst.",
        ["", "Head start", "Refused", "Added delay", "Hand-over"],
        [
            burst("During the burst", "during"),
            burst("From one second after it", "later", most_us=5000),
        ],
    ),
]
