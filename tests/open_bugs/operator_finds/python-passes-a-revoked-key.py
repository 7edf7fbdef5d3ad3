#!/usr/bin/env python3
"""Bug 21.10: beside a node that knows of a revocation, `verify_batch` passes the key where `verify` fails.

Node 1's disk is full while the signers revoke member 2's key, so it runs on a roster that it cannot keep.
With OLD_FILE=1 the disk is well, but its venue file is restored from before the venue had signers. With
UNSIGNED=1 there are no signers, and the file is restored from before the revocation. CONTROL=1 has no
such fault. It needs the packages blake3 and cryptography.

Not in CI: its set-up has not had 20 runs.
"""

import base64
import os
import time

import evencast
from rig import CONTROL, api, await_roster, enact, end, found, hand_out, need, publish, replay, run_all, sh

IS_UNSIGNED = bool(os.environ.get("UNSIGNED"))
IS_RESTORED = IS_UNSIGNED or bool(os.environ.get("OLD_FILE"))
found(4, signed=False)
sh("cp venue.toml backup.toml && mkdir n1/data && mount -t tmpfs -o size=32m none n1/data")
if not IS_UNSIGNED:
    sh("$E venue signers --threshold 1 --pinned-only false $($E keygen signer.key)")
    sh("$E venue propose founding && $E venue sign && $E venue submit")
    hand_out()
run_all(1, 2, 3, 4)
need(publish(2, "order"), "member 2 trades")
sequence = next(it["sequence"] for it in replay(2) if it["type"] == "order")
batch = sh(f"$E batch --api {api(2)} 2 {sequence} | tee order.batch").stdout
if not CONTROL and not IS_RESTORED:
    sh("cat /dev/zero > n1/data/filler", check=False)
revocation = "revoke n2 " + sh("$E keygen new.key").stdout
if IS_UNSIGNED:
    sh("$E venue " + revocation)
    hand_out()
    time.sleep(3)
else:
    enact(revocation, at=3)
    await_roster(2, 1)
if not CONTROL and IS_RESTORED:
    sh("cp backup.toml n1/venue.toml")
verify = sh("$E verify order.batch --venue n1/venue.toml", check=False)
need(verify.returncode != 0, "`verify` does not pass the key")
try:
    evencast.verify_batch(base64.b64decode(batch), "n1/venue.toml")
except evencast.NoEvidence as error:
    end(True, f"Python fails too: {error}")
end(False, f"Python passes the revoked key, and `verify` said: {verify.stdout}")
