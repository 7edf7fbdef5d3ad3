#!/usr/bin/env python3
"""Bug 81.7: behind one address that fails over between nodes, a buy counts after its own cancel.

The trader's proxy sends new connections to a second node when the first is down. The first node takes `buy`,
and dies before any peer has it. The publisher sees that another node now answers, and sends `cancel` there.
The first node comes back. CONTROL=1 gives the publisher both endpoints instead.
"""

import evencast
from traders import Link, api, outcome, rig, taped, venue

venue(3, "clerks n2 n3")
publisher = evencast.Publisher([api(1), api(2)] if rig.CONTROL else Link(1, 2).address)
publisher.publish(b"before")
rig.block(rig.one_way([1], [2, 3]))
buy = publisher.submit(b"buy", timeout_s=2)
buy.accepted()
rig.kill(1)
rig.block()
rig.say("buy:", outcome(buy))
rig.say("cancel:", outcome(publisher.submit(b"cancel", timeout_s=5)))
rig.start(1)
rig.need(rig.ready(1) and rig.confirm(1), "the first node confirms orders again")
counted = [it.data for it in taped(2) if it.data in (b"buy", b"cancel") and not it.void]
rig.end(counted == [b"cancel", b"buy"], f"the tape counts {counted}")
