#!/usr/bin/env python3
"""Bug 9.15: at the upgrade, a node that was away revives a bar that 0.2.0 had lifted.

Member 3 signs two batches under one number, and is barred. While node 5 is down, the signers give it a
new key, which lifts the bar in release 0.2.0. Then all nodes start on this release. CONTROL=1 hands node
5 the newest roster first.

OLD names the binary of 0.2.0. Without it, this binary makes the logs, and the script puts them in format
1.
"""

import json
import os
import struct
import zlib
from pathlib import Path

from rig import (
    BIN,
    CONTROL,
    api,
    end,
    home,
    is_ready,
    need,
    publish,
    replay,
    sh,
    start,
    status,
    stop,
    texts,
    until,
)

OLD = os.environ.get("OLD", BIN)


def run_old(*nodes):
    for n in nodes:
        start(n, OLD)
    for n in nodes:
        is_up = until(lambda n=n: sh(f"{OLD} status --api {api(n)}", check=False).returncode == 0, 30)
        need(is_up, f"node {n} starts")


def to_format_1(log):
    """Leaves out the frames of kind 4. See docs/log-format.md."""
    fields = (log / "identity").read_text().split("checksum")[0].replace("evencast-log 2", "evencast-log 1")
    (log / "identity").write_text(f"{fields}checksum {zlib.crc32(fields.encode()):08x}\n")
    salt, old = int(fields.split()[3], 16), b"".join(it.read_bytes() for it in sorted(log.glob("*.log")))
    new, places, at = bytearray(), {}, 0
    while at < len(old):
        length, kind = struct.unpack_from("<IB", old, at + 4)
        frame, places[at], at = bytearray(old[at + 4 : at + length]), len(new), at + length
        if kind == 2:
            (back,) = struct.unpack_from("<Q", frame, 5)
            struct.pack_into("<Q", frame, 5, places.get(back, back))
        if kind != 4:
            new += struct.pack("<I", zlib.crc32(struct.pack("<Q", len(new)) + frame, salt)) + frame
    sh(f"rm -f {log}/*.log {log}/checkpoint")
    (log / f"{0:020}.log").write_bytes(new)


def is_barred(n):
    return "barred" in sh(f"{OLD} peers --api {api(n)}", check=False).stdout


sh(f"{OLD} venue new trial")
for n in (1, 2, 3, 4, 5):
    sh(f"{OLD} venue add n{n} 127.0.0.1:{7400 + n} {home(n, OLD)}")

# Two processes run alone with member 3's key, until their numbers overlap.
for n in (8, 9):
    home(n, OLD)
    sh(f"cp n3/node.key venue.toml n{n} && cd n{n} && sed -i s/:7403/:{7400 + n}/ venue.toml")
    sh(f"cd n{n} && for other in n1 n2 n4 n5; do {OLD} venue remove $other; done")
run_old(8, 9)
first = {
    n: json.loads(sh(f"{OLD} publish --json --api {api(n)} alone-{n}").stdout)["sequence"] for n in (8, 9)
}
low, high = sorted(first, key=first.get)
need(first[high] - first[low] < 500_000, "first numbers that are close")
count = first[high] - first[low] + 100
sh(f"yes | head -n {count} | {OLD} publish --rate 40000 --api {api(low)} > /dev/null")
stop(8)
stop(9)

key = sh("$E keygen signer.key").stdout
sh(f"""sed -i '$i [signers]\\nthreshold = 1\\nkeys = ["{key}"]' venue.toml""")
sh("for n in 1 2 3 4 5; do cp venue.toml n$n; done")
sh(f"mkdir n3/data && mv n{high}/data/log n3/data")
run_old(1, 2, 3, 4, 5)
for n in (1, 2, 3, 4, 5):
    stop(n)
sh(f"rm -r n[1235]/data && mkdir n3/data && mv n{low}/data/log n3/data")
run_old(1, 2, 3, 5)
start(4, OLD)
need(until(lambda: is_barred(5) and is_barred(1), 30), "member 3 is barred")

for n in (1, 2, 3, 4, 5):
    stop(n)
sh(f"rm -r n[34]/data n3/node.key && {OLD} venue propose revoke n3 $($E keygen n3/node.key)")
sh(f"{OLD} venue sign --key signer.key && {OLD} venue submit")
for n in (1, 2, 3, 4, 5) if CONTROL else (1, 2, 3, 4):
    sh(f"cp venue.toml n{n}")
if OLD == BIN:
    for n in (1, 2, 5):
        to_format_1(Path(f"n{n}/data/log"))
run_old(1, 2, 3, 4)
need(publish(3, "before the upgrade", timeout=30), "the new key lifts the bar")
for n in (1, 2, 3, 4):
    stop(n)

for n in (1, 2, 3, 4, 5):
    start(n)
need(until(lambda: is_ready(1) and status(5).get("roster_number") == 1, 30), "the upgrade")
is_confirmed = publish(3, "after the upgrade")
has_both = until(lambda: {"before the upgrade", "after the upgrade"} <= set(texts(replay(5))), 15)
barring = [n for n in (1, 2, 3, 4, 5) if status(n)["members_barred"]]
end(
    is_confirmed and has_both,
    f"a new order is confirmed: {is_confirmed}; node 5 has the confirmed orders: {has_both}; "
    f"the nodes {barring} bar member 3; node 5 says {status(5)['health']}",
)
