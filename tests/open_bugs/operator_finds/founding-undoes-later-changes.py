#!/usr/bin/env python3
"""Bug 9.9: giving signers to a running venue silently undoes what has changed since the copy was made.

As the manual says, the founding is drafted on a copy of the venue file. While it goes round the signers,
a fifth member joins and trades, and a stolen key is revoked. `review`, `sign` and `submit` then run
beside the file in force. CONTROL=1 makes the copy after those changes.
"""

import time

from rig import (
    CONTROL,
    end,
    found,
    hand_out,
    home,
    is_ready,
    need,
    publish,
    replay,
    run_all,
    sh,
    start,
    stop,
    texts,
    until,
)


def draft():
    copy = "$E venue --venue copy.toml"
    sh(f"cp venue.toml copy.toml && {copy} signers --threshold 1 --pinned-only false $($E keygen signer.key)")
    sh(f"{copy} propose founding")


found(4, signed=False)
if not CONTROL:
    draft()
stolen = sh("$E pubkey n4/node.key && rm n4/node.key").stdout
sh(f"$E venue revoke n4 $($E keygen n4/node.key) && $E venue add n5 127.0.0.1:7405 {home(5)}")
hand_out()
run_all(1, 2, 3, 4, 5)
need(publish(5, "from the fifth"), "a confirmed order")
if CONTROL:
    draft()
done = sh("$E venue review --no-probes && $E venue sign && $E venue submit", check=False)
if done.returncode:
    end(True, "refused: " + done.stdout[-300:])
hand_out()
time.sleep(3)
stop(1)
sh("rm -r n1/data")
start(1)
need(until(lambda: is_ready(1), 30), "node 1 starts with a new disk")
is_back, is_lost = stolen in sh("$E venue list").stdout, "from the fifth" not in texts(replay(1))
end(
    not is_back and not is_lost,
    f"the revoked key is valid again: {is_back}; a new disk lacks the confirmed order: {is_lost}",
)
