#!/usr/bin/env python3
"""Bug 188.3: `venue from` must not undo what was enacted after its file was exported.

A script changes one rule in an exported file, and drops its comments, as most TOML libraries do. A member has
joined since the export. With CONTROL=1 the comments stay, and the command refuses the file.

Not in CI: it has not had its 20 runs.
"""

import time
from pathlib import Path

from rig import CONTROL, admit, confirm, ec, end, found, need, ready, say, start

found(4), ec("venue", "found"), start(1, 2, 3, 4), need(ready(1, 2, 3, 4, limit=90), "a cold start")
ec("venue", "export", "--editable", "rules.toml")
admit(5), start(5), need(ready(5) and confirm(5), "an order of the new member")
lines = Path("rules.toml").read_text().replace("max_delay_ms = 175", "max_delay_ms = 150").splitlines()
Path("rules.toml").write_text("".join(f"{it}\n" for it in lines if CONTROL or not it.startswith("#")))
say(ec("venue", "from", "rules.toml", unless="export")), time.sleep(5)
end(is_gone := "n5" not in ec("venue", "list"), f"node 5 is {'gone' if is_gone else 'a member'}")
