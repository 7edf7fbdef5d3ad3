"""Tables of figures: each cell says which jobs it reads, which field, and its target."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from .job import Json, Results

NOT_MEASURED = "not run"

Field = str | Callable[[Json], float | None]
"""Keys joined by dots, or a function of a job's output. Null means never, or infinitely late."""

Unit = Callable[[float], str]


def digits(value: float) -> str:
    """Three that count, without an exponent."""
    return f"{value:,.0f}" if abs(value) >= 100 else f"{float(f'{value:.3g}'):f}".rstrip("0").rstrip(".")


def span(micros: float) -> str:
    if abs(micros) < 1000:
        return f"{round(micros)} us"
    return f"{digits(micros / 1000)} ms" if abs(micros) < 1e6 else f"{digits(micros / 1e6)} s"


def whole(value: float) -> str:
    return f"{round(value):,}"


def seconds(value: float) -> str:
    return f"{digits(value)} s"


def percent(share: float) -> str:
    return f"{digits(share * 100)}%"


def read(output: Json, field: Field) -> float:
    value: Any
    if callable(field):
        value = field(output)
    else:
        value = output
        for key in field.split("."):
            value = value[int(key) if isinstance(value, list) else key]
    return math.inf if value is None else float(value)


@dataclass(frozen=True)
class Cell:
    """The worst of the jobs that `pattern` names, in bold if that misses its target."""

    pattern: str
    field: Field
    unit: Unit = span
    most: float = math.inf
    least: float | None = None
    """Given where more is better."""
    void: Callable[[Json], str | None] = lambda _: None
    """Why a run has no such figure, if it has none."""

    counts: Callable[[Json], bool] = lambda _: True
    endless: str = "never"

    def show(self, results: Results) -> str:
        outputs = results.outputs(self.pattern)
        if results.has_failed(self.pattern):
            return "**crashed**"
        if not outputs:
            return NOT_MEASURED
        for output in outputs:
            if reason := self.void(output):
                return f"**{reason}**"
        values = [read(output, self.field) for output in outputs]
        worst = (max if self.least is None else min)(values)
        text = self.endless if worst == math.inf else self.unit(worst)
        misses = worst > self.most if self.least is None else worst < self.least
        planned = results.planned(self.pattern)
        partial = f"[{len(outputs)}]" if len(outputs) < planned else ""
        caveat = "" if all(map(self.counts, outputs)) else "†"
        return (f"**{text}**" if misses else text) + caveat + partial


Row = Sequence[str | Cell]


@dataclass(frozen=True)
class Table:
    title: str
    jobs: str
    """The pattern that names all its jobs."""
    method: str
    header: Sequence[str]
    rows: Sequence[Row] | Callable[[Results], Sequence[Row]]
    """A function, where the product's own catalogue decides them."""

    def body(self, results: Results) -> str:
        def line(cells: Row) -> str:
            return "| " + " | ".join(it if isinstance(it, str) else it.show(results) for it in cells) + " |"

        rows = self.rows(results) if callable(self.rows) else self.rows
        return "\n".join([line(self.header), "|---" * len(self.header) + "|", *map(line, rows)])
