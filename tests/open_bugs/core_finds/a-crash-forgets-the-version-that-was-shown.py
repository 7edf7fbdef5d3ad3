#!/usr/bin/env python3
"""Bug 23.6: a node that crashes just after showing a false version tells its subscriber no `fork`.

In a venue of four, two processes with node 1's key sign orders under the same numbers. One version is
confirmed. Node 4, which is cut off, shows the other to a subscriber, and is killed at once. It starts again,
the cut heals, and the subscriber resumes. CONTROL=1 kills it 3 s later.

Not in CI: its set-up has not had 20 runs.
"""

import time

from rig import (
    CONTROL,
    Link,
    apart,
    block,
    confirm,
    end,
    found,
    kill,
    need,
    ready,
    replay,
    say,
    shows,
    sign_two_versions,
    standing,
    start,
    start_on_version,
    until,
)

ALL = [1, 2, 3, 4]
found(4), start(*ALL), need(ready(*ALL) and confirm(2), "the venue starts")
true, false = sign_two_versions(4)
block(apart([4], ALL)), start_on_version(true)
need(ready(1) and confirm(1, b"confirmed"), "one version is confirmed"), kill(1)

subscriber = Link(4, {})
block(apart([1, 4], [2, 3])), start_on_version(false)
need(subscriber.wait(lambda it: it[0] == "order" and it[4] == b"first-%d" % false, 20), "node 4 shows it")
seen = [it for it in subscriber.drain(3 if CONTROL else 0.1) if it[0] == "order" and it[1] == 1]
kill(1, 4), start(4), block()
need(until(lambda: ready(4) and shows(4, b"confirmed"), 30), "node 4 catches up"), time.sleep(2)

later = replay(4, 1, {1: seen[-1][2] + 1})
say("after it resumes, it is told", [it[:4] for it in later if it[0] != "order"])
keeps_false = b"first-%d" % false in standing(seen + later)
is_told = any(it[0] == "fork" for it in later)
end(keeps_false and not is_told, f"it keeps a false order: {keeps_false}; it is told fork: {is_told}")
