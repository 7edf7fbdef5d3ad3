#!/usr/bin/env python3
"""Bug 8.7: `evencast subscribe --cursor` does not save its cursor when it ends with an error.

The operator changes the node's credential, and restarts the node. The command is turned away and ends by
itself. It is run again with the new credential, and must print no order a second time. In the control the
command is stopped by SIGTERM while the node is down.
"""

import collections
import json
import subprocess
import time
from pathlib import Path

import evencast
import rig


def restart_with(credential):
    Path("credential").write_text(credential)
    Path("credential").chmod(0o600)
    rig.start(2)


rig.venue(4)
rig.stop(2)
Path("2.toml").write_text(
    Path("2.toml").read_text().replace("[api]", '[api]\ncredential_file = "credential"')
)
words = ["subscribe", "--api", rig.api(2), "--credential-file", "credential", "--cursor", "cursor", "--json"]
restart_with("a" * 32)
rig.until(lambda: rig.run(*words, "--until-live").returncode == 0, 10, "node 2 did not start")
publisher = evencast.Publisher(rig.api(1))


def trade():
    while True:
        publisher.submit(b"quote")
        time.sleep(0.002)


rig.thread(trade)
for credential in "bcd":
    with open("printed", "a") as printed:
        command = rig.spawn(*words, stdout=printed, stderr=subprocess.DEVNULL)
    time.sleep(1.3)
    rig.stop(2)
    if rig.CONTROL:
        command.terminate()
    restart_with(credential * 32)
    rig.say(f"the command exits with {command.wait(10)}")
    time.sleep(0.5)
text = Path("printed").read_text() + rig.ec(*words, "--until-live")
shown = collections.Counter(it["id"] for it in map(json.loads, text.splitlines()) if it["type"] == "order")
rig.need(shown, "no order was printed")
twice = sum(count > 1 for count in shown.values())
rig.end(twice, f"{twice} of {len(shown)} orders were printed twice")
