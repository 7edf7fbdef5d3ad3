#!/usr/bin/env python3
"""Bug 21.6: `posts revoke` exits with 0, and leaves a file that the node cannot read.

The node's user owns its files, and its operators' group may write them. The node is not in that group.
An operator revokes a post. The command must fail, or the node must drop the post. With ACL=1, root owns
and edits the file, and the node reads it by an access list. CONTROL=1 puts the node in the file's group.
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
    os.execvp(
        "unshare", ["unshare", "-nmpf", "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv]
    )

from rig import BIN, CONTROL, end, found, need, sh, status, until

NODE, OPERATOR, GROUP, NOBODY = 61001, 61002, 61003, 0xFFFFFFFF
shutil.copy(BIN, "evencast")
found(1, signed=False)
sh("cd n1 && $E posts add tokyo 127.0.0.1:7500 $($E keygen ../post.key)")
sh(f"chown -R {NODE}:{GROUP} n1 && chmod 770 n1 && chmod 660 n1/*.toml")
editor = f"setpriv --reuid {OPERATOR} --regid {OPERATOR} --groups {GROUP}"
if os.environ.get("ACL"):
    editor, entries = "", [(1, 6, NOBODY), (2, 4, NODE), (4, 4, NOBODY), (16, 4, NOBODY), (32, 0, NOBODY)]
    os.chown("n1/posts.toml", 0, GROUP)
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *it) for it in entries)
    os.setxattr("n1/posts.toml", "system.posix_acl_access", acl)
user = f"setpriv --reuid {NODE} --regid {NODE} --groups {GROUP if CONTROL else NODE}"
node = f"{user} --inh-caps +net_raw --ambient-caps +net_raw ./evencast node --config n1/node.toml"
subprocess.Popen(node.split(), stderr=subprocess.DEVNULL)
need(until(lambda: status(1).get("fleet", {}).get("posts"), 20), "the node has its post")
revoked = sh(f"{editor} ./evencast posts revoke tokyo --config n1/node.toml", check=False)
if revoked.returncode:
    end(not CONTROL, "the command fails: " + revoked.stdout)
is_gone = bool(until(lambda: not status(1)["fleet"]["posts"], 5))
end(is_gone, f"it said {revoked.stdout!r}. The post is gone: {is_gone}. Error: {status(1)['posts_error']}")
