"""Says which jobs may start, and on which cores. journal/figure-set.md has the reasons."""

import math
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass

from .job import Job, Kind

Cores = Sequence[int]

APART_SHARE = 6 / 32
"""Of the machine's cores, for the real jobs that run beside simulations."""


@dataclass(frozen=True)
class Machine:
    cores: Cores
    gib: float


class Schedule:
    """Starts jobs in their order. A job may pass one that has no room, but none passes a quiet one."""

    def __init__(
        self, jobs: Sequence[Job], machine: Machine, essential: Collection[Job], minutes: float = math.inf
    ) -> None:
        self.waiting = [job for job in jobs if job.gib <= machine.gib]
        self.running: dict[Job, Cores] = {}
        self.left_out = {job: "memory" for job in jobs if job not in self.waiting}
        """With what each lacked."""
        self._machine, self._essential, self._minutes = machine, essential, minutes

    def start(self, now: float) -> Iterator[tuple[Job, Cores]]:
        """Moves to `running` all that can start, `now` minutes into the run."""
        for job in list(self.waiting):
            if now + job.minutes > self._minutes and job not in self._essential:
                self.waiting.remove(job)
                self.left_out[job] = "time"
        for job in list(self.waiting):
            has_memory = sum(it.gib for it in [*self.running, job]) <= self._machine.gib
            if has_memory and (cores := self._cores_for(job)):
                self.waiting.remove(job)
                self.running[job] = cores
                yield job, cores
            elif job.kind is Kind.QUIET:
                return

    def _cores_for(self, job: Job) -> Cores:
        """Empty if it must wait. A job that wants more than the machine has takes what there is."""
        every, kinds = self._machine.cores, {it.kind for it in self.running}
        apart = every[-max(1, round(len(every) * APART_SHARE)) :]
        others = every[: -len(apart)] or every
        if job.kind is Kind.SIMULATED:
            has_apart = any(it.kind is Kind.APART for it in [*self.waiting, *self.running])
            shared = others if has_apart else every
            wanted = sum(min(it.cores, len(shared)) for it in [*self.running, job] if not it.is_real)
            return shared if wanted <= len(shared) and Kind.QUIET not in kinds else []
        if job.kind is Kind.QUIET and (Kind.SIMULATED in kinds or self.waiting[0] is not job):
            return []
        pool = apart if job.kind is Kind.APART else others if job.cores <= len(others) else every
        free = [core for core in pool if all(core not in taken for taken in self.running.values())]
        count = min(job.cores, len(pool))
        return free[:count] if len(free) >= count else []


def timeline(schedule: Schedule) -> Iterator[tuple[float, Job, Cores]]:
    """When each job would start, if all took the minutes that they state."""
    ends: dict[Job, float] = {}
    now = 0.0
    while True:
        for job, cores in schedule.start(now):
            ends[job] = now + job.minutes
            yield now, job, cores
        if not ends:
            return
        first = min(ends, key=ends.__getitem__)
        now = ends.pop(first)
        del schedule.running[first]
