#!/usr/bin/env python3
"""Bug 22.1: `propose requests *.request` brings back a fact that the signers have corrected.

Member 2's request states a last link of 2,400 us, and the signers admit it with 100. A third firm's request
is then put in the same folder. With OPEN=1 the correction is still in the open proposal, and with GATEWAY=1
a later roster takes back the gateway which the firm's own host named. A command must object, or the old
request must change nothing. CONTROL=1 deletes the old requests first.

Not in CI: its set-up has not had 20 runs.
"""

import os

from rig import CONTROL, end, sh

PROPOSE = "$E venue propose requests --no-probes *.request"
ENACT = "$E venue sign --provider-asked --key n1/signer.key && $E venue submit && rm proposal.toml"
sh("ip link add d0 type veth peer name d1 && ip link set d0 up && ip link set d1 up")
for n in (1, 2, 3):
    sh(f"ip addr flush d0 && ip addr add 10.0.{n}.2/24 dev d0 && ip route replace default via 10.0.{n}.1")
    sh(f"mkdir n{n} && cd n{n} && $E join trial n{n}" + " --signer" * (n == 1))
    sh(f"printf 'last_link_us = 2400\\nanswered = 2026-12-01\\n' >> n{n}/n{n}.request")
sh(f"cp n1/*.request . && {PROPOSE} && {ENACT} && cp n2/*.request . && {PROPOSE}")
correction, undone = "vouch 10.0.2.0/24 --last-link-us 100", "last link of 2400"
if os.environ.get("GATEWAY"):
    correction, undone = "unvouch 10.0.2.0/24 --gateway", "gateway 10.0.2.1"
    sh(ENACT)
sh("$E venue propose " + correction)
if not os.environ.get("OPEN"):
    sh(ENACT)
sh("rm *.request; " * CONTROL + "cp n3/*.request .")
done = sh(f"{PROPOSE} > /dev/null && $E venue review --no-probes", check=False)
back = [it.strip() for it in done.stdout.splitlines() if it.startswith("  lists 10.0.2.") and undone in it]
end(done.returncode != 0 or not back, f"both commands exit with {done.returncode}, and bring back {back}")
