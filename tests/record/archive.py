"""The archive of `load.py archive=1`. It reads the first two nodes, and is killed now and then."""

import subprocess
from pathlib import Path

from rig import BINARY, until
from run import OUT
from tape_readers import is_over

CONFIG = """version = 1
venue_file = "archive-venue.toml"
data_dir = "archive"
source = [{ api = "unix:/run/w/1.sock" }, { api = "unix:/run/w/2.sock" }]
api = { listen = ["unix:/run/w/archive.sock"] }
"""


def keep_archive(note, r):
    """It keeps the first venue file, so it must follow every later roster by itself."""
    Path("archive.toml").write_text(CONFIG)
    Path("archive-venue.toml").write_text(Path("venue1.toml").read_text())
    while not is_over():
        with open(OUT / "archive.log", "a") as log:
            run = subprocess.Popen([BINARY, "archive", "--config", "archive.toml"], stderr=log)
        until(lambda run=run: is_over() or run.poll() is not None, r.uniform(0.1, 40))
        note("killed") if run.poll() is None else note("ended", run.returncode)
        run.kill(), run.wait()
