"""A listed venue of five, whose clocks can be set. All but node 1 are clerks."""

import os
import struct
import subprocess
import time
from pathlib import Path

from rig import BIN, ask, carry, end, sh, world

NODES, CLERKS, RUNNING = range(1, 6), range(2, 6), {}


def set_clocks(nodes, ahead_ms):
    for n in nodes:
        os.pwrite(os.open(f"clock{n}", os.O_RDWR | os.O_CREAT), struct.pack("<qq", ahead_ms * 10**6, 0), 0)


def start(nodes):
    for n in nodes:
        shim = ["env", "LD_PRELOAD=/run/w/shim.so", f"FAULT_FILE=/run/w/clock{n}"]
        words = ["ip", "netns", "exec", f"h{n}", *shim, BIN, "node", "--config", f"{n}.toml"]
        RUNNING[n] = subprocess.Popen(words, stderr=subprocess.DEVNULL)


def run_venue():
    sh(f"cc -shared -fPIC -o shim.so {Path(__file__).parents[2] / 'record/shim.c'}")
    world(10, 15, 20, 25, 12)
    carry()
    sh("$E venue new trial")
    for n in NODES:
        sh(
            f"$E venue add n{n} 20.{8 * n}.0.2:7400 $($E keygen {n}.key) &&"
            f"$E config {n}.toml --key-file {n}.key --data-dir d{n} --listen unix:/run/w/{n}.sock &&"
            f"$E venue vouch 20.{8 * n}.0.0/24 --gateway 20.{8 * n}.0.1 --last-link-us 0"
        )
    sh("$E venue clerks n2 n3 n4 n5")
    start(NODES)
    stop = time.time() + 90
    while not all('"confirmed"' in ask(n, "publish --json --timeout 2 hello") for n in (1, 2)):
        if time.time() > stop:
            end(2, "the venue confirms nothing")
        time.sleep(0.5)
    time.sleep(3)
