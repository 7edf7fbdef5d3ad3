#!/usr/bin/env python3
"""Bug 22.5: in a venue with no signers, `verify_batch` fails for a trader who may not read the node's data.

The shipped unit gives that directory the mode 700. With PAUSED=1 the trader may read it, but the node is
paused, and one call must take under 3 s. CONTROL=1 has neither. It needs blake3 and cryptography.

Not in CI: its set-up has not had 20 runs.
"""

import os
import signal
import sys
import time

from rig import CONTROL, NODES, api, end, found, need, publish, replay, run_all, sh, stop

found(3, signed=False)
run_all(1, 2, 3)
need(publish(2, "order"), "member 2 trades")
sequence = next(it["sequence"] for it in replay(2) if it["type"] == "order")
sh(f"$E batch --api {api(2)} 2 {sequence} | base64 -d > order.batch")
program = "import evencast; evencast.verify_batch(open('order.batch', 'rb').read(), 'n1/venue.toml')"
# A user namespace with no map has none of root's rights.
verify = f'unshare -U {sys.executable} -B -c "{program}"'
sh(verify)
if not CONTROL and os.environ.get("PAUSED"):
    NODES[1].send_signal(signal.SIGSTOP)
elif not CONTROL:
    stop(1)
    sh("chmod 000 n1/data")
began = time.time()
done = sh(verify, check=False)
took = time.time() - began
end(
    done.returncode == 0 and took < 3,
    f"it exits with {done.returncode} in {took:.1f} s: {done.stdout[-200:]}",
)
