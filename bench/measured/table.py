"""Commands that measure the same figures, and the CSV file that has a row for each of their runs."""

import csv
import json
import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]
KEYS = ("commit", "job", "seed", "exit", "seconds", "stolen_core_s")


def whole_report(text: str) -> dict[str, Json]:
    return {"": json.loads(text)}


def same_names(names: str) -> dict[str, str]:
    """The columns of an output whose figures need no other name."""
    return {name: name for name in names.split()}


@dataclass(frozen=True)
class Table:
    name: str
    jobs: dict[str, str]
    """Each is a command for bash, in a built checkout. It is given `$seed`, an empty directory `$out`,
    this checkout as `$rig`, and an earlier release's `$wire`."""
    output: str
    """The file that each job leaves in `$out`. `log` has what it printed."""
    columns: dict[str, str]
    """Each figure's place in the output, as keys and indices joined by dots."""
    parts: Callable[[str], dict[str, Json]] = whole_report
    """Splits an output that makes several rows. Each key is added to the job's name."""

    def rows(self, job: str, out: Path) -> dict[str, list[str]]:
        """A run that left no output still has a row, so that it cannot be overlooked."""
        try:
            parts = self.parts((out / self.output).read_text())
        except (OSError, ValueError):
            parts = {}
        return {
            job + suffix: [figure(part, place) for place in self.columns.values()]
            for suffix, part in (parts or {"": {}}).items()
        }

    def append(self, folder: Path, row: list[str]) -> None:
        with (folder / f"{self.name}.csv").open("a", newline="") as file:
            header = [] if file.tell() else [[*KEYS, *self.columns]]
            csv.writer(file, lineterminator="\n").writerows([*header, row])

    def runs(self, folder: Path) -> dict[tuple[str, str], list[dict[str, str]]]:
        """By job and commit."""
        runs = defaultdict(list)
        with (folder / f"{self.name}.csv").open(newline="") as file:
            for row in csv.DictReader(file):
                runs[row["job"], row["commit"]].append(row)
        return dict(runs)

    def markdown(self, folder: Path) -> Iterator[str]:
        """Each cell has the figure of every run."""
        runs = self.runs(folder)
        columns = list(next(iter(runs.values()))[0])[2:]
        yield f"| {self.name} | commit | {' | '.join(columns)} |"
        yield "|---" * (len(columns) + 2) + "|"
        for names, rows in sorted(runs.items()):
            cells = [", ".join(row[column] or "-" for row in rows) for column in columns]
            yield f"| {' | '.join([*names, *cells])} |"


def figure(output: Json, place: str) -> str:
    """Empty if the output has no such figure. A report's null means never, or infinitely late."""
    value: Any = output
    for key in place.split("."):
        if isinstance(value, list):
            value = {str(at): it for at, it in enumerate(value)}
        if value is None or key not in value:
            return ""
        value = value[key]
    value = math.inf if value is None else value
    return f"{value:.0f}" if abs(value) >= 100 else f"{value:.3g}"
