#!/usr/bin/env python3
"""Bug 21.11: the lock that one user's interrupted command leaves makes another user's `posts revoke` fail.

The node's user owns the directory, and the operators' group, which that user is not in, may write it.
An operator's `propose requests` waits for its input, and gets Ctrl-C. The node's user then revokes a post.
CONTROL=1 lets the first command end by itself. It needs root, for users of its own.

Not in CI: its set-up has not had 20 runs.
"""

import os
import shutil
import sys

if os.getpid() != 1:
    if os.getuid():
        sys.exit(2)
    os.execvp(
        "unshare", ["unshare", "-nmpf", "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv]
    )

from rig import BIN, CONTROL, end, found, sh

OWNER = "setpriv --reuid 61001 --regid 61001 --clear-groups"
OPERATOR = "setpriv --reuid 61002 --regid 61002 --groups 61003"
shutil.copy(BIN, "evencast")
found(1)
sh("cd n1 && $E posts add tokyo 127.0.0.1:7500 $($E keygen ../post.key)")
sh("chown -R 61001:61003 n1 && chmod 775 n1 && " + ("touch" if CONTROL else "mkfifo") + " slow.request")
sh(f"cd n1 && {OPERATOR} timeout -s INT 2 ../evencast venue propose requests ../slow.request", check=False)
revoked = sh(f"cd n1 && {OWNER} ../evencast posts revoke tokyo", check=False)
end(revoked.returncode == 0, f"`posts revoke` said {revoked.stdout!r}")
