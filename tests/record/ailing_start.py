#!/usr/bin/env python3
"""Bug 55.9: a node whose disk fails for the first 20 seconds of its start must not exit."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from rig import ec, host, kill, leave, need, ready, start

ec("venue", "new", "case"), ec("venue", "add", "n1", "127.0.1.1:7400", ec("keygen", "1.key"))
ec(
    "config",
    "1.toml",
    "--key-file",
    "1.key",
    "--data-dir",
    "data1",
    "--listen",
    f"unix:{Path('1.sock').resolve()}",
)
start(1), need(ready(1), "a cold start"), kill(1)
start(1, **host(1, disk="unsynced")), time.sleep(20), host(1, disk="sound")
leave(int(not ready(1)))
