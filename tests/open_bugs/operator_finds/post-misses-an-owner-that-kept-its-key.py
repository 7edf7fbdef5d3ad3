#!/usr/bin/env python3
"""Bug 22.7: a post that was down never hears that its owner was admitted again with the same key.

While the post is down, member 1 is removed, and admitted again with its name, key and address. The post
must hear from it once both run. CONTROL=1 admits it with a new key.

Not in CI: its set-up has not had 20 runs.
"""

import subprocess
import time

from rig import BIN, CONTROL, NODES, api, await_roster, enact, end, found, need, run_all, sh, stop, until


def start_post():
    NODES["post"] = subprocess.Popen([BIN, "post"], cwd="post", stderr=subprocess.DEVNULL)


def row():
    return sh(f"$E posts --api {api(1)} | grep 127.0.0.9", check=False).stdout


def is_heard():
    return " ms " in row().split("0.000 ms")[0] and "silent" not in row()


found(3)
run_all(1, 2, 3)
sh("mkdir post && cp venue.toml post && cd post && $E post init 127.0.0.9:7409 --owner n1")
start_post()
sh("cd n1 && $E posts add near 127.0.0.9:7409 $($E pubkey ../post/post.key)")
need(until(is_heard, 20), "the owner hears its post")
stop("post")
enact("remove n1", at=2)
await_roster(2, 2, 3)
stop(1)
if CONTROL:
    sh("cd n1 && rm node.key && $E keygen")
enact("add n1 127.0.0.1:7401 $($E pubkey ../n1/node.key)", at=2)
await_roster(3, 2, 3)
sh("cp n2/venue.toml n1 && rm -r n1/data")
run_all(1)
start_post()
time.sleep(1)
end(until(is_heard, 25), f"the owner says: {row()}")
