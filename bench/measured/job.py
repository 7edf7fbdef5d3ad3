"""A command that measures something, and the folder that its results go in."""

import json
from collections.abc import Sequence
from dataclasses import dataclass
from enum import Enum
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any

Json = dict[str, Any]


class Kind(Enum):
    SIMULATED = "simulated"
    """Its result is the same however busy the machine is."""
    APART = "apart"
    """Real daemons that mostly wait. They get cores of their own, while simulations fill the others."""
    QUIET = "quiet"
    """Real daemons whose speed is measured. No simulation runs meanwhile."""


@dataclass(frozen=True)
class Job:
    name: str
    command: str
    """For bash, at the repository's root. `$out` is an empty directory."""
    cores: int
    minutes: float
    """As measured on a machine that is full."""
    output: str | None = "report.json"
    """The JSON file or picture that it leaves in `$out`. With none, it prints lines of JSON."""
    kind: Kind = Kind.SIMULATED
    gib: float = 1

    @property
    def is_real(self) -> bool:
        return self.kind is not Kind.SIMULATED


def select(jobs: Sequence[Job], names: Sequence[str]) -> list[Job]:
    def matches(job: Job, name: str) -> bool:
        return name == job.kind.value or fnmatchcase(job.name, name)

    for name in names:
        if not any(matches(job, name) for job in jobs):
            raise ValueError(f"no job is called {name!r}; `list` shows them all")
    return [job for job in jobs if not names or any(matches(job, name) for name in names)]


class Results:
    """The stored results of one commit. Any other's are left out."""

    def __init__(self, folder: Path, jobs: Sequence[Job], commit: str) -> None:
        self._jobs, self.commit = jobs, commit[:7]
        paths = {job.name: folder / f"{job.name}.json" for job in jobs}
        stored = {name: json.loads(path.read_text()) for name, path in paths.items() if path.exists()}
        self._found = {name: it for name, it in stored.items() if it["commit"][:7] == self.commit}
        logs = [path for path in folder.glob("*.log") if path.read_text().startswith(self.commit)]
        self._failed = {path.stem for path in logs} - self._found.keys()
        self.missing = [job.name for job in jobs if job.name not in self._found]

    def has_failed(self, pattern: str) -> bool:
        return any(job.name in self._failed for job in select(self._jobs, [pattern]))

    def _of(self, pattern: str) -> list[Json]:
        return [self._found[job.name] for job in select(self._jobs, [pattern]) if job.name in self._found]

    def planned(self, pattern: str) -> int:
        return len(select(self._jobs, [pattern]))

    def outputs(self, pattern: str) -> list[Json]:
        return [result["output"] for result in self._of(pattern)]

    def machines(self, pattern: str) -> list[str]:
        real = [job.name for job in select(self._jobs, [pattern]) if job.is_real]
        return sorted({self._found[name]["machine"] for name in real if name in self._found})
