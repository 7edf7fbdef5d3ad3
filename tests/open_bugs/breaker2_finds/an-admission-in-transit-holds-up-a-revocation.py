#!/usr/bin/env python3
"""Bug 193.5: a revocation must reach the clerks within 5 s, even just after a large admission.

32 members run, and the one that submits is 150 ms from the 31 clerks, one way. It submits an admission
of 3,000 members and then a revocation. With CONTROL=1 the admission reaches the clerks first.

Not in CI: it needs /dev/net/tun and 32 quiet cores, and has not had its 20 runs.
"""

import os
import time
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from rig import CONTROL, confirm, delay_links, ec, end, found, need, ready, say, sh, start, status, until

ALL = range(1, 33)


def rosters(*some):
    return {status(n).get("roster_number") for n in some}


def hand_over(number):
    sh("cp venue.toml new.toml && mv new.toml own5.toml")
    need(until(lambda: rosters(5) == {number}, 30), "node 5's reading of its venue file")


found(32), ec("venue", "clerks", *[f"n{n}" for n in ALL if n != 5]), ec("venue", "found")
for n in ALL:
    sh(f"cp venue.toml own{n}.toml && sed -i s/venue.toml/own{n}.toml/ {n}.toml")
delay_links(lambda a, b: 0.15 if 5 in (a, b) else 0.001)
start(*ALL, EVENCAST_FOUND="1"), need(ready(*ALL, limit=90) and confirm(4), "a first order")
ec("venue", "export", "--editable", "edited.toml")
head, mark, tail = Path("edited.toml").read_text().rpartition("# end of venue file")
for n in range(40, 3040):
    key, address = (
        Ed25519PrivateKey.generate().public_key().public_bytes_raw(),
        f"127.{1 + n // 250}.{n % 250}.7",
    )
    head += (
        f'[[member]]\nid = {n}\nname = "member-{n}"\nkeys = ["{key.hex()}"]\naddress = "{address}:7400"\n\n'
    )
Path("edited.toml").write_text(head + mark + tail), ec("venue", "from", "edited.toml")
if CONTROL:
    hand_over(2), need(until(lambda: rosters(*ALL) == {2}, 60), "the admission"), time.sleep(5)
ec("venue", "revoke", "n4", ec("keygen", "new.key")), hand_over(3)
began = time.time()
has_spread = until(lambda: rosters(1, 2, 3, *range(6, 33)) == {3}, 60)
took = time.time() - began
say(f"the venue file has {os.path.getsize('venue.toml') >> 10} KiB")
end(
    not has_spread or took > 5,
    f"after {took:.1f} s, the clerks have the rosters {rosters(1, 2, 3, *range(6, 33))}",
)
