#!/usr/bin/env python3
"""Bug 80.5: one bad bit in an old block keeps a joiner out, and stops its lone founder's confirmations.

A bit flips in the oldest file of a running founder's tape. The signers then admit a second member.
CONTROL=1 flips no bit.
"""

from pathlib import Path

from disks import segments, trade
from rig import CONTROL, admit, confirm, ec, end, need, ready, start, status

ec("venue", "new", "case"), admit(1, mib=16), ec("venue", "found"), start(1)
need(ready(1, limit=60) and confirm(1), "a confirmed order")
while len(segments(1)) < 2:
    trade(1, 200)
if not CONTROL:
    with min(Path("data1/tape").glob("*.tape")).open("r+b") as file:
        data = file.read()
        # The magic and the base come before the header of the first block's record.
        at = 8 + 32 + int.from_bytes(data[28:32], "little")
        file.seek(at), file.write(bytes([data[at] ^ 1]))
need(confirm(1), "the founder goes on")
ec("venue", "propose", "add", "n2", "127.0.1.2:7400", ec("keygen", "2.key"))
ec("venue", "sign", "--key", "venue.toml.key", "--provider-asked", "--accept-late"), ec("venue", "submit")
config = Path("1.toml").read_text()
Path("2.toml").write_text(config.replace("1.", "2.").replace("data1", "data2"))
start(2)
has_joined, number = ready(2, limit=30), confirm(1)
held = [status(n)["tape"]["next"] for n in (1, 2)]
end(
    not (has_joined and number), f"joined: {has_joined}. The founder confirms: {bool(number)}. Blocks: {held}"
)
