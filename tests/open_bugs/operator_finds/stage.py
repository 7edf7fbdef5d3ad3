"""Shared by the scripts here: a venue of four, and archives."""

import os
import subprocess
from pathlib import Path

import rig

ALL = [1, 2, 3, 4]


def api(*some):
    return ",".join(f"unix:/run/w/{it}.sock" for it in some)


def open_venue():
    """Nodes 1 and 2 are one firm."""
    rig.ec("venue", "new", "case")
    for n in ALL:
        rig.ec("venue", "add", f"n{n}", f"127.0.1.{n}:7400", rig.ec("keygen", f"{n}.key"))
        rig.ec("config", f"{n}.toml", "--key-file", f"{n}.key", "--data-dir", f"data{n}", "--listen", api(n))
    rig.ec("venue", "firm", "n1", "n2")
    [rig.start(n, **rig.host(n)) for n in ALL]
    rig.need(rig.ready(*ALL, limit=60), "a start")


def start_archive(name, source):
    Path(f"{name}.toml").write_text(
        f'version = 1\nvenue_file = "venue.toml"\ndata_dir = "data-{name}"\n'
        f'[[source]]\napi = "{api(source)}"\n[api]\nlisten = ["{api(name)}"]\n'
    )
    with open(f"{name}.log", "a") as log:
        words = [rig.BINARY, "archive", "--config", f"{name}.toml"]
        subprocess.Popen(words, stderr=log, env=os.environ | rig.host(name))
    rig.need(rig.until(lambda: rig.status(name).get("next"), 30), "the archive's first block")


def run(*words, binary=rig.BINARY):
    return subprocess.run([binary, *map(str, words)], capture_output=True, text=True, timeout=60)


def says_it_is_well(name):
    answer = rig.dial(name, b"GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n").makefile("rb").read()
    return answer.startswith(b"HTTP/1.1 200") or run("status", "--api", api(name)).returncode == 0
