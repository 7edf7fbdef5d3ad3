"""Writes a page with every table, and a picture of when each peer reads."""

from pathlib import Path

from . import attacks, overload, posts, promises, real, relays, simulated, speed
from .job import Results, select
from .order import JOBS
from .table import Table

TABLES = [
    *simulated.TABLES,
    *overload.TABLES,
    *relays.TABLES,
    *posts.TABLES,
    *attacks.TABLES,
    *speed.TABLES,
    *real.TABLES,
    *promises.TABLES,
]

INTRODUCTION = """\
# Figures

Every figure here was measured on commit {commit}. `bench/figures.py` writes this page, and its `list` and
`run` print and repeat the jobs in brackets. `bench/results.tar.xz` has their results.

Each cell is the **worst** of three seeds, unless the table says otherwise, or [1] or [2] says that only so
many were run. Bold misses its target. A figure with † does not count, since a run refused 0.1% of its orders
or added too much delay. The whole set runs in 45 minutes on one machine of 32 cores, so many venues are
smaller than their targets ask for, and each table says so. Real daemons have the cores that their table
names to themselves. Simulations run on the others only beside the real routers and the check of promises.
testbed/README.md explains the measures, the profiles and the attacks.
"""

LEFT_OUT = """\
## What this page leaves out

These targets are not measured here, since they do not fit on one machine in that time. The journal has
their last figures, which are of earlier commits.

- Real daemons on several machines, in journal/machines.md: 512 and 4,000
  daemons, a continent that is cut off, and posts under attack.
- Other simulations, and the clients' hand-over, in journal/figure-set.md: bursts while
  nodes die, relays that die, each attack's gain on `internet` and `routed`, open venues and posts on
  `internet`, and larger sizes of the venues above.
"""


def section(table: Table, results: Results) -> str:
    kind = "**Simulated**"
    if select(JOBS, [table.jobs])[0].is_real:
        hosts = " and ".join(results.machines(table.jobs))
        kind = f"**Real**, on {hosts}" if hosts else "**Real**"
    has_run = results.outputs(table.jobs) or results.has_failed(table.jobs)
    body = table.body(results) if has_run else "Not run."
    return f"{kind} (`{table.jobs}`). {table.method}\n\n{body}\n"


def shortfall(results: Results) -> list[str]:
    """A paragraph, if any job has no result."""
    names = ", ".join(f"`{name}`" for name in results.missing)
    count = f"{len(results.missing)} of the {len(JOBS)} jobs"
    return [f"\nThis commit has no result for {count}: {names}.\n"] if results.missing else []


def write(results: Results, folder: Path) -> None:
    sections = [f"## {table.title}\n\n{section(table, results)}" for table in TABLES]
    text = "\n".join([INTRODUCTION.format(commit=results.commit), *sections, LEFT_OUT])
    (folder / "tables.md").write_text("".join([text, *shortfall(results)]))
    for picture in results.outputs(simulated.PICTURE.name):
        (folder / "head-start.svg").write_text(picture["svg"])
