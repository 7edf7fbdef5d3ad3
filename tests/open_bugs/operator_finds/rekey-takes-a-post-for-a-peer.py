#!/usr/bin/env python3
"""Bug 9.10: `venue rekey --finish` takes the node's own post for a peer, and so strands the node.

Member 1 submits the roster with its second key while it is cut off from its peers, but not from its
post. It runs `rekey --finish`, and restarts if that succeeds. Then the fault ends. CONTROL=1 has no
post.
"""

import subprocess

from rig import BIN, CONTROL, enact, end, found, is_ready, need, run_all, sh, start, status, stop, until

found(4)
run_all(1, 2, 3, 4)
if not CONTROL:
    sh("mkdir post && cp venue.toml post && cd post && $E post init 127.0.0.2:7500 --owner n1")
    sh("cd n1 && $E posts add post 127.0.0.2:7500 $($E pubkey ../post/post.key)")
    subprocess.Popen([BIN, "post", "--config", "post/post.toml"], stderr=subprocess.DEVNULL)
    is_linked = until(lambda: any(it["standing"] != "silent" for it in status(1)["fleet"]["posts"]), 20)
    need(is_linked, "the post answers its owner")

sh("nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }'")
sh("nft 'add rule ip t c udp sport 7401 udp dport 7402-7404 drop'")
sh("nft 'add rule ip t c udp sport 7402-7404 udp dport 7401 drop'")
sh("cd n1 && $E venue rekey")
enact("requests n1-rekey.request")
finished = sh("cd n1 && $E venue rekey --finish", check=False)
if finished.returncode:
    end(True, "it waited, and kept the old key: " + finished.stdout)
stop(1)
start(1)
sh("nft flush ruleset")
is_back = until(lambda: is_ready(1), 20)
numbers = [status(n).get("roster_number") for n in (1, 2, 3, 4)]
end(is_back, f"it said {finished.stdout!r}; the node is back: {is_back}; the nodes hold rosters {numbers}")
