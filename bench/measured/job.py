"""A command that measures something, and the folder that its results go in."""

import json
from collections.abc import Sequence
from dataclasses import dataclass
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any

Json = dict[str, Any]


@dataclass(frozen=True)
class Job:
    name: str
    command: str
    """For bash, at the repository's root. `$out` is an empty directory."""
    cores: int
    minutes: float
    """Roughly. It only serves to share the jobs out."""
    output: str | None = "report.json"
    """The JSON file or picture that it leaves in `$out`. With none, it prints lines of JSON."""
    real: bool = False
    """It runs in real time, so it gets the machine to itself."""


def select(jobs: Sequence[Job], names: Sequence[str]) -> list[Job]:
    def matches(job: Job, name: str) -> bool:
        return fnmatchcase(job.name, name) or name == ("real" if job.real else "simulated")

    for name in names:
        if not any(matches(job, name) for job in jobs):
            raise ValueError(f"no job is called {name!r}; `list` shows them all")
    return [job for job in jobs if not names or any(matches(job, name) for name in names)]


def shard(jobs: Sequence[Job], which: str, cores: int) -> list[Job]:
    """Deals the jobs out, longest first, to whichever machine of `cores` has the least to do."""
    nth, _, count = which.partition("/")
    if not (nth.isdecimal() and count.isdecimal() and 1 <= int(nth) <= int(count)):
        raise ValueError(f"--shard is {which!r}; write it like 2/8, from 1/8 to 8/8")

    def cost(job: Job) -> float:
        return job.minutes * (cores if job.real else min(job.cores, cores))

    shares: list[list[Job]] = [[] for _ in range(int(count))]
    for job in sorted(jobs, key=cost, reverse=True):
        min(shares, key=lambda share: sum(map(cost, share))).append(job)
    return shares[int(nth) - 1]


class Results:
    def __init__(self, folder: Path, jobs: Sequence[Job]) -> None:
        self._jobs = jobs
        paths = {job.name: folder / f"{job.name}.json" for job in jobs}
        self._found = {name: json.loads(path.read_text()) for name, path in paths.items() if path.exists()}
        self._failed = {path.stem for path in folder.glob("*.log")} - self._found.keys()

    def has_failed(self, pattern: str) -> bool:
        return any(job.name in self._failed for job in select(self._jobs, [pattern]))

    def _of(self, pattern: str) -> list[Json]:
        return [self._found[job.name] for job in select(self._jobs, [pattern]) if job.name in self._found]

    def planned(self, pattern: str) -> int:
        return len(select(self._jobs, [pattern]))

    def outputs(self, pattern: str) -> list[Json]:
        return [result["output"] for result in self._of(pattern)]

    def machines(self, pattern: str) -> list[str]:
        return sorted({result["machine"] for result in self._of(pattern)})
