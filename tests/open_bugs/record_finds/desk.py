"""What the scripts in this folder share: nodes that listen on TCP, an archive, and JavaScript programs."""

import json
import subprocess
import time
from pathlib import Path

from rig import BINARY, TESTS, admit, ec, need, nodes, ready, start

LIBRARY = (TESTS.parent / "clients/javascript/evencast.js").as_uri()
ARCHIVE = 99


def tcp(n):
    return f"127.0.0.1:{7500 + n}"


def ws(n):
    return f"ws://{tcp(n)}"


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


def javascript(source, **values):
    """Starts a program that has the library as `evencast`, the values as `given`, and `tell` to print."""
    name = f"program-{time.monotonic_ns()}.mjs"
    Path(name).write_text(
        f'import * as evencast from "{LIBRARY}";\nconst given = {json.dumps(values)};\n'
        "const plain = (_, it) => (typeof it === 'bigint' ? `${it}` : it);\n"
        "const tell = (it) => console.log(JSON.stringify(it, plain));\n"
        "const pause = (ms) => new Promise((wake) => setTimeout(wake, ms));\n" + source
    )
    has_sockets = subprocess.run(["node", "-e", "WebSocket"], capture_output=True).returncode == 0
    flags = [] if has_sockets else ["--experimental-websocket", "--no-warnings"]
    return subprocess.Popen(["node", *flags, name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def told(program):
    """The next thing that the program tells."""
    need(line := program.stdout.readline(), "a word from the JavaScript program")
    return json.loads(line)
