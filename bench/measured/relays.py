"""The simulator's figures for relays that withhold."""

from .job import Json
from .simulated import in_phase, runs
from .table import Cell, Table, digits

STRIKE = "--scenario bench/measured/strike.toml --attack crowd-city:start=200ms:form="
CASES = {
    "Two thirds of far cities withhold": ("steady", f"{STRIKE}steady-famine"),
    "Nine tenths withhold": ("total", f"{STRIKE}total-famine"),
}
FLOW = "--rate 20000 --estimator direct-ping"

NODES = 500

JOBS = [job for name, it in CASES.values() for job in runs(f"relays-{name}", NODES, f"{FLOW} {it}", 2, gib=2)]


def busiest_gbit_s(report: Json) -> float:
    return float(report["extra"]["busiest_node"]["mbit_s_out"]) / 1000


TABLES = [
    Table(
        "Relays that fail",
        "relays-*",
        f"A `clean` venue of {NODES} nodes takes 20,000 orders/s, and its relays fail as the first orders "
        "land. Nobody lies about distance, so nodes simply ping their peers. The figures are the head "
        "start at p99. The target is 1 ms: at once while a third of a city serves, and otherwise after a "
        "second. **A larger venue relays more of its orders**, so this one is easier.",
        ["", "First second", "Next second", "Busiest node, Gbit/s"],
        [
            [
                label,
                Cell(job, in_phase("first second", "head_start_us", "p99"), most=at_once),
                Cell(job, in_phase("later", "head_start_us", "p99"), most=1000),
                Cell(job, busiest_gbit_s, digits),
            ]
            for label, (name, _) in CASES.items()
            for job, at_once in [(f"relays-{name}-*", float("inf") if "tenths" in label else 1000)]
        ],
    ),
]
