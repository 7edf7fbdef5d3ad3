#!/usr/bin/env python3
"""Bug 13.4: a node with a new disk takes a file with a rotated key, and then refuses the right one for good.

In a venue with no signers, member 2 rotates its key, and node 1 later gets a new disk. The file from before
the rotation is handed out by mistake, and then the right one again. CONTROL=1 leaves node 1 its disk.

Not in CI: its set-up has not had 20 runs.
"""

import time

from rig import (
    CONTROL,
    end,
    found,
    hand_out,
    is_ready,
    last_words,
    need,
    run_all,
    sh,
    start,
    status,
    stop,
    until,
)


def edit(line):
    sh(line)
    hand_out()
    time.sleep(3)


found(4, signed=False)
run_all(1, 2, 3, 4)
edit("cp venue.toml old.toml && $E venue rotate n2 $($E keygen new.key)")
stop(2)
sh("mv new.key n2/node.key")
run_all(2)
edit("$E venue rotate n2 --finish")
stop(1)
if not CONTROL:
    sh("rm -r n1/data")
run_all(1)

edit("mv venue.toml right.toml && cp old.toml venue.toml")
need(status(3)["roster_error"], "node 3 refuses the old file")
takes_old = not status(1)["roster_error"]
edit("cp right.toml venue.toml")
takes_right = not status(1)["roster_error"]
stop(1)
start(1)
is_back = until(lambda: is_ready(1), 15)
end(
    not takes_old and takes_right and is_back,
    f"node 1 takes the old file: {takes_old}; the right one: {takes_right}; it starts: {is_back}; "
    f"{last_words(1)}",
)
