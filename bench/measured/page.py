"""Writes the figures page, the README's picture, and the one table that stands in the threat model."""

import re
from pathlib import Path

from . import attacks, machines, posts, promises, real, relays, simulated
from .job import Results, select
from .table import Table

JOBS = [*machines.JOBS, *simulated.JOBS, *relays.JOBS, *posts.JOBS, *attacks.JOBS, *real.JOBS, *promises.JOBS]
TABLES = [
    *machines.TABLES,
    *simulated.TABLES,
    *relays.TABLES,
    *posts.TABLES,
    attacks.CATALOGUE,
    *real.TABLES,
    *promises.TABLES,
]

INTRODUCTION = """\
# Figures

`bench/figures.py` writes this page, and its `list` and `run` print and repeat the jobs in brackets.
Each cell is the **worst** of three seeds or rounds, unless the
table says otherwise, or [1] or [2] says that only so many were run. Bold misses its target.
A figure with † does not count, since a run refused 0.1% of its orders or added too much delay.
[The test network](test-network.md) defines the measures and profiles, and [the threat model](threat-model.md)
has the figures of a member with power over routers.
"""

GENERATED = re.compile(r"(?<=<!-- Written by bench/figures.py -->\n).*?(?=<!-- End -->)", re.DOTALL)


def section(table: Table, results: Results) -> str:
    kind = "**Simulated**"
    if select(JOBS, [table.jobs])[0].real:
        hosts = " and ".join(results.machines(table.jobs))
        kind = f"**Real**, on {hosts}" if hosts else "**Real**"
    body = table.body(results) if results.outputs(table.jobs) else "Not run."
    return f"{kind} (`{table.jobs}`). {table.method}\n\n{body}\n"


def write(results: Results, docs: Path) -> None:
    sections = [f"## {table.title}\n\n{section(table, results)}" for table in TABLES]
    (docs / "figures.md").write_text("\n".join([INTRODUCTION, *sections]))
    for picture in results.outputs(simulated.PICTURE.name):
        (docs / "head-start.svg").write_text(picture["svg"])
    threats = docs / "threat-model.md"
    threats.write_text(GENERATED.sub(lambda _: section(attacks.POWER, results), threats.read_text()))
