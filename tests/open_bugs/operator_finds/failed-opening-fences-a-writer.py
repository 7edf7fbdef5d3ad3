#!/usr/bin/env python3
"""Bug 102.4: a `Writer` that has raised `TimeoutError` must not fence the running writer seconds later.

Its node is cut off just before it opens, and returns 3 s after the error. The control opens no second writer.

Not in CI: it has not had its 20 runs.
"""

import time
from contextlib import suppress

import evencast
from stage import ALL, CONTROL, api, end, open_venue, rig

open_venue()
writer = evencast.Writer("maker", api(2), lease_s=30)
writer.publish(b"first"), rig.block(rig.apart([1], ALL))
if not CONTROL:
    with suppress(TimeoutError):
        evencast.Writer("maker", api(1), timeout_s=1), rig.need(False, "a timeout")
time.sleep(3), writer.publish(b"second"), rig.block()
end(rig.until(lambda: writer.ended, 6), writer.ended or "the writer goes on")
