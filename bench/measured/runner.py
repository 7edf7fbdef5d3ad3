"""Runs jobs side by side, as far as the machine's cores allow."""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path

from .job import Job, Json

BULKY = ("by_node", "arrivals", "series", "by_city")
"""Parts of a report that no figure needs."""


def run(jobs: Sequence[Job], folder: Path, evencast: Path, cores: int, root: Path) -> list[Job]:
    """Returns those that failed. Each leaves its messages in a .log file."""
    folder.mkdir(parents=True, exist_ok=True)
    waiting = [job for job in jobs if not (folder / f"{job.name}.json").exists()]
    running: dict[Future[bool], Job] = {}
    failed = []

    def needs(job: Job) -> int:
        return cores if job.real else min(job.cores, cores)

    with ThreadPoolExecutor(cores) as pool:
        while waiting or running:
            for job in list(waiting):
                if needs(job) + sum(map(needs, running.values())) <= cores:
                    waiting.remove(job)
                    running[pool.submit(run_one, job, folder, evencast, root)] = job
            for done in wait(running, return_when=FIRST_COMPLETED).done:
                job = running.pop(done)
                print(job.name, "is done" if done.result() else "FAILED", file=sys.stderr, flush=True)
                if not done.result():
                    failed.append(job)
    return failed


def run_one(job: Job, folder: Path, evencast: Path, root: Path) -> bool:
    began = time.monotonic()
    with tempfile.TemporaryDirectory() as out:
        environment = {**os.environ, "out": out, "PATH": f"{evencast.parent}{os.pathsep}{os.environ['PATH']}"}
        command = ["bash", "-c", job.command]
        ended = subprocess.run(
            command, cwd=root, env=environment, capture_output=True, text=True, check=False
        )
        # A check that finds a fault exits with an error, and its figures are still results.
        try:
            text = Path(out, job.output).read_text() if job.output else ended.stdout
            keep(job, text, machine(), folder, round(time.monotonic() - began))
        except (OSError, ValueError) as error:
            (folder / f"{job.name}.log").write_text(f"{job.command}\n{error}\n{ended.stdout}{ended.stderr}")
            return False
    return True


def keep(job: Job, text: str, machine: str, folder: Path, seconds: int | None = None) -> None:
    """Stores what a job's command wrote. A list goes under `items`, and a picture under `svg`."""
    output: Json | list[Json]
    if job.output is None:
        output = [json.loads(line) for line in text.splitlines()]
    else:
        output = {"svg": text} if text and job.output.endswith(".svg") else json.loads(text)
    if not output:
        raise ValueError("it wrote nothing")
    if isinstance(output, list):
        output = {"items": output}
    output = {key: value for key, value in output.items() if key not in BULKY}
    result = {"command": job.command, "machine": machine, "seconds": seconds, "output": output}
    folder.mkdir(parents=True, exist_ok=True)
    unfinished = folder / f"{job.name}.part"
    unfinished.write_text(json.dumps(result, separators=(",", ":")))
    unfinished.replace(folder / f"{job.name}.json")


def machine() -> str:
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    return f"{len(os.sched_getaffinity(0))} cores of {model[1] if model else 'an unknown processor'}"
