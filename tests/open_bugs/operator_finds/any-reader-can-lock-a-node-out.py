#!/usr/bin/env python3
"""Bug 13.6: whoever can list the config's directory can keep the node from starting, and block a revocation.

Another process holds a shared lock on that directory, as any user of the host may on /etc/evencast. The
node is restarted, and a post is revoked. CONTROL=1 holds no lock.

Not in CI: its set-up has not had 20 runs.
"""

import fcntl
import os

from rig import CONTROL, end, found, is_ready, run_all, sh, start, stop, until

found(3)
sh("cd n1 && $E posts add post 127.0.0.2:7400 $($E keygen post.key)")
run_all(1, 2, 3)
directory = os.open("n1", os.O_RDONLY)
if not CONTROL:
    fcntl.flock(directory, fcntl.LOCK_SH)
revoking = sh("cd n1 && timeout 15 $E posts revoke post", check=False)
stop(1)
start(1)
has_started = until(lambda: is_ready(1), 25)
end(
    has_started and revoking.returncode == 0,
    f"the node starts: {has_started}; `posts revoke` exits with {revoking.returncode}: {revoking.stdout!r}",
)
