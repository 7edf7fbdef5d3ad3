#!/usr/bin/env python3
"""Bug 9.3: a post that was down while its owner moved stays silent for good.

The signers move member 1 to another port while its post is stopped. CONTROL=1 leaves the post running
for that, and restarts it afterwards. NEW_DISK=1 does the same, but restarts it with an empty data
folder.
"""

import os
import subprocess
import time

from rig import BIN, CONTROL, await_roster, enact, end, found, need, run_all, sh, status, stop, until


def start_post():
    return subprocess.Popen([BIN, "post", "--config", "post/post.toml"], stderr=subprocess.DEVNULL)


def answers():
    return status(1)["fleet"]["posts"] and status(1)["fleet"]["posts"][0]["standing"] != "silent"


found(4)
run_all(1, 2, 3, 4)
sh("mkdir post && cp venue.toml post && cd post && $E post init 127.0.0.2:7400 --owner n1")
sh("cd n1 && $E posts add post 127.0.0.2:7400 $($E pubkey ../post/post.key)")
post = start_post()
need(until(answers, 20), "the post answers its owner")

has_new_disk = bool(os.environ.get("NEW_DISK"))
if not CONTROL and not has_new_disk:
    post.terminate()
enact("move n1 127.0.0.1:7500", at=2)
await_roster(2, 1, 2, 3, 4)
stop(1)
run_all(1)
time.sleep(3)
post.terminate()
post.wait()
need(until(lambda: not answers(), 20), "the owner misses its post")
if has_new_disk:
    sh("rm -r post/post-data")
post = start_post()
is_back = until(answers, 20)
need(post.poll() is None, "the post runs")
end(is_back, sh("$E posts --api unix:n1/api.sock | head -n 2", check=False).stdout)
