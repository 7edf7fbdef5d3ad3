"""Keeps what a lab's daemons say on one machine, since the lab deletes their folders when it ends."""

import contextlib
import gzip
import json
import shutil
import socket
import subprocess
import time
from pathlib import Path
from typing import Any

EVERY_S = 2


def status(endpoint: Path) -> Any:
    """None if the daemon does not answer in time."""
    try:
        with socket.socket(socket.AF_UNIX) as line:
            line.settimeout(EVERY_S / 4)
            line.connect(str(endpoint))
            line.sendall(b"GET /status HTTP/1.0\r\n\r\n")
            return json.loads(line.makefile("rb").read().partition(b"\r\n\r\n")[2])
    except (OSError, ValueError):
        return None


def watch(lab: subprocess.Popen[bytes], folder: Path, out: Path) -> None:
    """Until the lab ends, copies the logs to `out`, and notes there each daemon's status and the processors' ticks."""
    with gzip.open(out / f"status-{time.time():.0f}.jsonl.gz", "wt") as series:
        while lab.poll() is None:
            with open("/proc/stat") as stat:
                ticks = [int(it) for it in stat.readline().split()[1:]]
            at = time.time()
            nodes = {it.parent.name: status(it) for it in folder.glob("*/api.sock")}
            print(json.dumps({"at": at, "ticks": ticks, "nodes": nodes}), file=series)
            series.flush()
            for log in folder.glob("*/stderr.log"):
                with contextlib.suppress(FileNotFoundError):
                    shutil.copy(log, out / f"node-{log.parent.name}.log")
            time.sleep(EVERY_S - time.time() % EVERY_S)
