"""Runs jobs, and stores what they measure."""

import json
import math
import os
import re
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from .job import Job, Json
from .schedule import Cores, Machine, Schedule

BULKY = ("by_node", "arrivals", "series", "by_city", "fleets", "pairs", "statuses")
"""Parts of a report that no figure needs."""

MEASURED = ("Cargo.lock", ":(glob)src/**", ":(glob)crates/*/src/**", ":(glob)testbed/*/src/**")


@dataclass
class Runner:
    root: Path
    evencast: Path
    commit: str
    folder: Path
    _processes: set[int] = field(default_factory=set)

    def run(self, schedule: Schedule) -> list[Job]:
        """Returns those that failed. Each leaves its messages in a .log file."""
        self.folder.mkdir(parents=True, exist_ok=True)
        futures: dict[Future[bool], Job] = {}
        failed: list[Job] = []
        began = time.monotonic()

        def minutes() -> float:
            return (time.monotonic() - began) / 60

        with ThreadPoolExecutor(len(schedule.waiting) + 1) as pool:
            try:
                while True:
                    futures |= {pool.submit(self._run, *it): it[0] for it in schedule.start(minutes())}
                    if not futures:
                        return failed
                    for done in wait(futures, return_when=FIRST_COMPLETED).done:
                        job = futures.pop(done)
                        del schedule.running[job]
                        failed += [] if done.result() else [job]
                        news = f"{job.name} {'is done' if done.result() else 'FAILED'}"
                        left = len(schedule.waiting) + len(futures)
                        print(f"{minutes():4.1f} min: {news}, {left} left", file=sys.stderr, flush=True)
            finally:
                # A job whose process is no longer listed was cut short, and has not failed.
                while self._processes:
                    kill(self._processes.pop())

    def _run(self, job: Job, cores: Cores) -> bool:
        began = time.monotonic()
        with tempfile.TemporaryDirectory() as scratch:
            out, printed, messages = (Path(scratch, it) for it in ("out", "printed", "messages"))
            out.mkdir()
            status, usage = self._execute(job, cores, out, printed, messages)
            if status is None:
                return False
            cost = {
                "machine": machine(len(cores)),
                "seconds": round(time.monotonic() - began),
                "cpu_seconds": round(usage.ru_utime + usage.ru_stime),
                "gib": round(usage.ru_maxrss / 2**20, 1),
            }
            try:
                # A check that finds a fault exits with an error, and its figures are still results.
                self._keep(job, parse(job, (out / job.output if job.output else printed).read_text()), cost)
            except (OSError, ValueError) as error:
                tails = [it.read_text(errors="replace")[-20_000:] for it in (printed, messages)]
                lines = [self.commit, job.command, f"exit status {status}: {error}", *tails]
                (self.folder / f"{job.name}.log").write_text("\n".join(lines))
                return False
        return True

    def _execute(
        self, job: Job, cores: Cores, out: Path, printed: Path, messages: Path
    ) -> tuple[int | None, resource.struct_rusage]:
        """The status is None if the whole run was stopped. A real job that hangs is killed."""
        path = os.pathsep.join([str(self.evencast.parent), os.environ["PATH"], "/usr/sbin"])
        # The threads of a large simulation wait for each other, so those of one thread give way to them.
        nice = ["nice", "-n", "19"] if not job.is_real and job.cores == 1 else []
        with printed.open("w") as stdout, messages.open("w") as stderr:
            process = subprocess.Popen(
                [*nice, "taskset", "-c", ",".join(map(str, cores)), "bash", "-c", job.command],
                cwd=self.root,
                env={**os.environ, "out": str(out), "PATH": path},
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
                process_group=0,
            )
        self._processes.add(process.pid)
        limit = threading.Timer(60 * (1.5 * job.minutes + 2), kill, [process.pid])
        if job.is_real:
            limit.start()
        _, status, usage = os.wait4(process.pid, 0)
        limit.cancel()
        process.returncode = os.waitstatus_to_exitcode(status)
        was_stopped = process.pid not in self._processes
        self._processes.discard(process.pid)
        return None if was_stopped else process.returncode, usage

    def _keep(self, job: Job, output: Json, cost: Json) -> None:
        result = {"command": job.command, "commit": self.commit, **cost, "output": output}
        unfinished = self.folder / f"{job.name}.part"
        unfinished.write_text(json.dumps(result, separators=(",", ":")))
        unfinished.replace(self.folder / f"{job.name}.json")
        (self.folder / f"{job.name}.log").unlink(missing_ok=True)


def kill(group: int) -> None:
    with suppress(ProcessLookupError):
        os.killpg(group, signal.SIGKILL)


def parse(job: Job, text: str) -> Json:
    """What a job's command wrote. A list goes under `items`, and a picture under `svg`."""

    def load(text: str) -> Json | list[Json]:
        output: Json | list[Json] = json.loads(
            text, object_hook=lambda it: {key: value for key, value in it.items() if key not in BULKY}
        )
        return output

    if not text.strip():
        raise ValueError("it wrote nothing")
    if job.output is None:
        return {"items": [load(line) for line in text.splitlines()]}
    output = {"svg": text} if job.output.endswith(".svg") else load(text)
    return {"items": output} if isinstance(output, list) else output


def head(root: Path) -> str:
    """The newest commit that changed the code that the jobs measure. Empty outside a checkout."""
    if not (root / ".git").exists():
        return ""
    command = ["git", "log", "-1", "--format=%H", "--", *MEASURED]
    return subprocess.run(command, cwd=root, capture_output=True, text=True, check=False).stdout.strip()


def this_machine() -> Machine:
    available = re.search(r"MemAvailable:\s*(\d+)", Path("/proc/meminfo").read_text())
    return Machine(sorted(os.sched_getaffinity(0)), int(available[1]) / 2**20 if available else math.inf)


def machine(cores: int) -> str:
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    return f"{cores} cores of {model[1] if model else 'an unknown processor'}"
