"""A file system of its own for one node, which another program can really fill."""

import contextlib
import subprocess
import time
from pathlib import Path

from rig import BINARY, need, sh, status, until


def give_disk(n, mib):
    sh(f"mkdir data{n} && mount -t tmpfs -o size={mib}m,mode=700 none data{n}")


def fill(n, seconds, is_enough=lambda: False):
    """Takes all the room that node n's disk has or gains in that time, and then gives it back."""
    path, deadline = Path(f"data{n}/filler"), time.time() + seconds
    with path.open("wb", 0) as file:
        while time.time() < deadline and not is_enough():
            with contextlib.suppress(OSError):
                while file.write(bytes(1 << 20)):
                    pass
            time.sleep(0.002)
    path.unlink()


def segments(n):
    """The sizes of the files of node n's tape, the oldest first."""
    return [it.stat().st_size for it in sorted(Path(f"data{n}/tape").glob("*.tape"))]


def trade(n, kilobytes):
    """Returns once so many orders of 1 KB are confirmed."""
    command = [BINARY, "publish", "--api", f"unix:/run/w/{n}.sock", "--timeout", "60"]
    done = subprocess.run(command, input=(b"x" * 1000 + b"\n") * kilobytes, capture_output=True)
    need(done.returncode == 0, f"confirmed orders: {done.stderr[-200:]}")


def tape(n):
    found = until(lambda: (it := status(n).get("tape")) and it["next"] and it, 30)
    need(found, f"the status of node {n}'s tape")
    return found
