#!/usr/bin/env python3
"""Bug 13.10: an edit by an operator who is not root leaves a file that the node cannot read.

The node and its operator are two users of one group, which may write posts.toml and its directory. The
operator revokes a post. CONTROL=1 has root do that.

Not in CI: it needs root, to run processes as other users.
"""

import os
import subprocess
import sys

if os.getpid() != 1:
    if os.geteuid() != 0:
        print("SET-UP FAILED: it needs root")
        sys.exit(2)
    os.execvp(
        "unshare", ["unshare", "-nmpf", "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv]
    )

from rig import CONTROL, end, found, is_ready, need, sh, status, until

NODE = "setpriv --reuid 990 --regid 990 --clear-groups --inh-caps +net_raw --ambient-caps +net_raw"
OPERATOR = "" if CONTROL else "setpriv --reuid 1001 --regid 1001 --groups 990"

found(1, signed=False)
sh("cp $E evencast && cd n1 && $E posts add post 127.0.0.2:7400 $($E keygen post.key)")
sh("chmod 755 . evencast && chown -R 990:990 n1 && chmod 770 n1 && chmod 660 n1/posts.toml")
subprocess.Popen(f"{NODE} ./evencast node --config n1/node.toml".split(), stderr=subprocess.DEVNULL)
need(until(lambda: is_ready(1) and status(1)["fleet"]["posts"], 20), "the node starts with its post")

said = sh(f"cd n1 && {OPERATOR} ../evencast posts revoke post", check=False)
is_revoked = until(lambda: not status(1)["fleet"]["posts"], 5)
end(
    is_revoked or (said.returncode != 0 and not status(1)["posts_error"]),
    f"the command said {said.stdout!r}; the post is gone: {is_revoked}; error: {status(1)['posts_error']}",
)
