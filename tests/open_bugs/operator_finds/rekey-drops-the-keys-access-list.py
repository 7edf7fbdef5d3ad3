#!/usr/bin/env python3
"""Bug 22.8: `venue rekey --finish` leaves a key that the node cannot read, and that a group now can.

Root owns the key, and the node's user reads it by an access list. After a change of key by the manual, a
command must have failed, or the node must start again. CONTROL=1 gives the key to the node's user.
It needs root, for users of its own.

Not in CI: its set-up has not had 20 runs.
"""

import os
import shutil
import struct
import subprocess
import sys

if os.getpid() != 1:
    if os.getuid():
        sys.exit(2)
    flags = ["-nmpf", "--kill-child", "--mount-proc"]
    os.execvp("unshare", ["unshare", *flags, sys.executable, "-B", *sys.argv])

from rig import BIN, CONTROL, NODES, enact, end, found, last_words, need, sh, stop, until

NODE, GROUP, READER, NOBODY = 61001, 61002, 61003, 0xFFFFFFFF


def starts():
    user = f"setpriv --reuid {NODE} --regid {NODE} --clear-groups --inh-caps +net_raw --ambient-caps +net_raw"
    with open("n1/out", "a") as log:
        NODES[1] = subprocess.Popen(f"{user} ./evencast node --config n1/node.toml".split(), stderr=log)
    return until(lambda: sh("$E status --json", check=False).stdout.startswith("{"), 10)


def group_reads():
    user = f"setpriv --reuid {READER} --regid {GROUP} --clear-groups"
    return sh(f"{user} cat n1/node.key", check=False).returncode == 0


shutil.copy(BIN, "evencast")
found(1)
sh(f"cd n1 && rm node.toml && $E config && mkdir data && chown {NODE} data")
os.chown("n1/node.key", NODE if CONTROL else 0, GROUP)
if not CONTROL:
    entries = [(1, 6, NOBODY), (2, 4, NODE), (4, 0, NOBODY), (16, 4, NOBODY), (32, 0, NOBODY)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *it) for it in entries)
    os.setxattr("n1/node.key", "system.posix_acl_access", acl)
need(starts() and not group_reads(), "the node starts, and the key's group cannot read it")
if sh("cd n1 && $E venue rekey", check=False).returncode:
    end(not CONTROL, "the command fails")
enact("requests n1-rekey.request")
if sh("cd n1 && $E venue rekey --finish", check=False).returncode:
    end(not CONTROL, "the command fails")
stop(1)
is_up = starts()
end(
    is_up and not group_reads(),
    f"it starts: {is_up}. The group reads the key: {group_reads()}. {last_words(1)}",
)
