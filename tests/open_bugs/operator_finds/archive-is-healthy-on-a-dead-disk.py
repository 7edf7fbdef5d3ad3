#!/usr/bin/env python3
"""Bug 102.3: an archive whose disk has failed every read for 40 s must not say that it is healthy.

With DISK=sync-hangs, no sync ends instead. The control's disk is sound.

Not in CI: it has not had its 20 runs.
"""

import os
import time

from stage import CONTROL, api, end, open_venue, rig, run, says_it_is_well, start_archive

open_venue(), start_archive("archive", 1), time.sleep(3)
rig.host("archive", disk="sound" if CONTROL else os.environ.get("DISK", "unreadable"))
for _ in range(4):
    read = run("tape", "--from", 0, "--to", 3, "--api", api("archive"))
    rig.say(read.stderr.strip() or "a reader got its blocks"), time.sleep(10)
is_well = rig.until(lambda: says_it_is_well("archive"), 3)
end(is_well != CONTROL, rig.page("archive", "/health").decode())
