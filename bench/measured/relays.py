"""The simulator's figures for relays that withhold or die."""

from .job import Job
from .simulated import in_phase
from .table import Cell, Table, digits

STRIKE = "--scenario bench/measured/strike.toml --attack crowd-city:start=200ms:form="
CASES = {
    "Two thirds of far cities withhold": ("steady", f"{STRIKE}0"),
    "Nine tenths": ("total", f"{STRIKE}2"),
    "Nine tenths, in fits": ("fitful", f"{STRIKE}3"),
    "A third of the venue dies": ("outage", "--scenario bench/measured/outage.toml"),
}
RUN = "evencast sim run --nodes 1000 --rate 20000 --estimator direct-ping --no-twin --threads 2 --out $out"

JOBS = [
    Job(f"relays-{name}-{seed}", f"{RUN} {options} --seed {seed}", 2, 4)
    for name, options in CASES.values()
    for seed in (1, 2, 3)
]

TABLES = [
    Table(
        "Relays that fail",
        "relays-*",
        "1,000 `clean` nodes that ping their peers, 20,000 orders/s. The target is a head start of "
        "1 ms at p99: at once while a third of a city serves, and otherwise after a second.",
        ["", "First second", "Next second", "Busiest node, Gbit/s"],
        [
            [
                label,
                Cell(job, in_phase("first second", "head_start_us", "p99"), most=at_once),
                Cell(job, in_phase("later", "head_start_us", "p99"), most=1000),
                Cell(job, lambda report: float(report["extra"]["busiest_node"]["mbit_s_out"]) / 1000, digits),
            ]
            for label, (name, _) in CASES.items()
            for job, at_once in [(f"relays-{name}-*", float("inf") if "tenths" in label else 1000)]
        ],
    )
]
