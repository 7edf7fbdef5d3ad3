#!/usr/bin/env python3
"""Bug 117.1: an archive stays with a source that is slower than the venue, though it has a fast one.

Its first source is behind a proxy that carries 100 kB/s, and the venue trades 130 kB/s.
With CONTROL=1 the proxy has no limit.

Not in CI: it has not yet had its 20 runs.
"""

import contextlib
import os
import socket
import subprocess
import threading
import time
from pathlib import Path

from rig import BINARY, CONTROL, end, found, need, ready, start, status, until

is_cut = threading.Event()


def carry(source, sink, bytes_per_s):
    with contextlib.suppress(OSError):
        while (data := source.recv(1000)) and not is_cut.is_set():
            sink.sendall(data)
            if bytes_per_s:
                time.sleep(len(data) / bytes_per_s)
        sink.shutdown(socket.SHUT_RDWR)


def proxy(listener):
    while True:
        client, node = listener.accept()[0], socket.socket(socket.AF_UNIX)
        node.connect("1.sock")
        threading.Thread(target=carry, args=(client, node, None)).start()
        threading.Thread(target=carry, args=(node, client, None if CONTROL else 100_000)).start()


found(4), start(1, 2, 3, 4)
need(ready(1, 2, 3, 4, limit=90), "a start")
listener = socket.socket(socket.AF_UNIX)
listener.bind("slow.sock"), listener.listen()
threading.Thread(target=proxy, args=(listener,)).start()
Path("archive.toml").write_text(
    'version = 1\nvenue_file = "venue.toml"\ndata_dir = "archive"\n'
    '[[source]]\napi = "unix:/run/w/slow.sock"\n[[source]]\napi = "unix:/run/w/fast.sock"\n'
    '[api]\nlisten = ["unix:/run/w/archive.sock"]\n'
)
with open("archive.log", "w") as log:
    subprocess.Popen([BINARY, "archive", "--config", "archive.toml"], stderr=log)
need(until(lambda: status("archive").get("next"), 30), "the archive's first block")
os.symlink("2.sock", "fast.sock")

load = f"yes {'x' * 1000} | {BINARY} publish --api unix:/run/w/3.sock --rate 130 >/dev/null 2>&1"
subprocess.Popen(load, shell=True)
time.sleep(25)
seen = status("archive")
is_cut.set()
need(until(lambda: status("archive")["lag_ms"] < 2000, 10), "a second source that keeps up")
end(seen["lag_ms"] > 5000, f"the archive was {seen['lag_ms']} ms behind, and followed {seen['source']}")
