#!/usr/bin/env python3
"""Bug 30.7: a post that ran before its venue named signers never gets a signed roster.

The founding is handed to every member, as the manual says. The signers then replace the owner's key, and the
owner restarts with it. CONTROL=1 hands the founding to the post too.

Not in CI: its set-up has not had 20 runs.
"""

import os
import shutil
import subprocess
import time

from rig import BINARY, CONTROL, ec, end, found, need, ready, start, status, stop, until


def is_heard():
    return any(it["standing"] != "silent" for it in status(1).get("fleet", {}).get("posts", []))


def enact(*change):
    ec("venue", "propose", *change), ec("venue", "sign", "--provider-asked"), ec("venue", "submit")


found(4)
os.mkdir("post"), shutil.copy("venue.toml", "post")
ec("post", "init", "127.0.2.9:7400", "--owner", "n1", "--config", "post/post.toml")
subprocess.Popen([BINARY, "post"], cwd="post", stderr=subprocess.DEVNULL)
ec("posts", "add", "near", "127.0.2.9:7400", ec("pubkey", "post/post.key"), "--config", "1.toml")
start(1, 2, 3, 4), need(ready(2, 3, 4, limit=60) and until(is_heard, 20), "the owner hears its post")

ec("venue", "signers", "--threshold", 1, "--pinned-only", "false", ec("keygen", "signer.key"))
enact("founding"), CONTROL and shutil.copy("venue.toml", "post"), time.sleep(3)
enact("revoke", "n1", ec("keygen", "new.key")), time.sleep(3)
stop(1), os.replace("new.key", "1.key"), start(1)
need(until(lambda: status(1).get("roster_number") == 2, 20), "the owner is back")
end(not until(is_heard, 40), f"the owner says of its post: {status(1)['fleet']['posts'][0]['standing']}")
