"""What the scripts in this folder share: nodes that listen on TCP, and an archive."""

import subprocess
import time
from pathlib import Path

from rig import BINARY, admit, ec, need, nodes, ready, start

ARCHIVE = 99


def tcp(n):
    return f"127.0.0.1:{7500 + n}"


def open_venue(size, clerks=(), small=(), firm=()):
    """The `small` nodes retain 1 MiB."""
    ec("venue", "new", "case")
    for n in (everyone := range(1, size + 1)):
        admit(n, mib=1 if n in small else 1024)
        config = Path(f"{n}.toml")
        config.write_text(config.read_text().replace("listen = [", f'listen = ["{tcp(n)}", '))
    clerks and ec("venue", "clerks", *(f"n{it}" for it in clerks))
    ec("venue", "found")
    firm and ec("venue", "firm", *(f"n{it}" for it in firm))
    start(*everyone), need(ready(*everyone, limit=90), "a cold start")
    firm and time.sleep(5)  # a firm takes effect 3 s after the tape has its roster


def start_archive(*sources):
    listed = "".join(f'[[source]]\napi = "unix:/run/w/{it}.sock"\n' for it in sources)
    Path("archive.toml").write_text(
        f'version = 1\nvenue_file = "venue.toml"\ndata_dir = "archive"\n{listed}'
        f'[api]\nlisten = ["unix:/run/w/{ARCHIVE}.sock", "{tcp(ARCHIVE)}"]\n'
    )
    with open("archive.log", "a") as log:
        nodes[ARCHIVE] = subprocess.Popen([BINARY, "archive", "--config", "archive.toml"], stderr=log)
