#!/usr/bin/env python3
"""Bug 187.4: JavaScript's `TooOld` names the last endpoint's first block, though another has earlier ones.

Neither of two nodes has block 0, and node 1 has many more blocks than node 2. A program that goes on from
`first` skips those. With CONTROL=1 node 1 is listed last.

Not in CI: it has not had 20 runs.
"""

import subprocess
from pathlib import Path

from desk import javascript, open_venue, tcp, told, ws
from rig import BINARY, CONTROL, end, kill, need, ready, say, start

import evencast  # isort: skip

SOURCE = """
try {
  for await (const block of await evencast.Tape.connect(given.urls, { start: 0 })) break;
  tell(0);
} catch (error) {
  tell(error.first);
}
process.exit(0);
"""


def first_at(*some):
    try:
        with evencast.Tape([tcp(n) for n in some], start=0) as tape:
            return next(iter(tape)).number
    except evencast.TooOld as error:
        return error.first


open_venue(6, clerks=(3, 4, 5, 6), small=(1, 2))
Path("1.toml").write_text(Path("1.toml").read_text().replace("retention_mib = 1", "retention_mib = 16"))
kill(1), start(1), need(ready(1), "a restart")
for _ in range(60):
    words = BINARY, "publish", "--api", tcp(3), "--rate", "500"
    subprocess.run(words, input=("x" * 1000 + "\n").encode() * 1000, stdout=subprocess.DEVNULL)
    if first_at(1):
        break
need(0 < (earliest := first_at(1)) < first_at(2), "two tapes that have wrapped")
listed = (2, 1) if CONTROL else (1, 2)
named = told(javascript(SOURCE, urls=[ws(n) for n in listed]))
say(f"node 1 begins at {earliest}, and node 2 at {first_at(2)}; Python names {first_at(*listed)}")
end(named > first_at(1), f"JavaScript names {named}")
