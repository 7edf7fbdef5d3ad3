#!/usr/bin/env python3
"""Bug 81.6: a mistyped second endpoint keeps a Python publisher from ever reaching its first again.

The publisher takes the list without a word, and works. After one lost connection, every order ends as
`NotSent`, with the cause that the node could not be reached. To refuse the list at once would be right too.
CONTROL=1 spells the second endpoint well, though nothing listens there.
"""

import time

import evencast
from traders import Link, outcome, rig, venue

venue()
link = Link(1)
try:
    publisher = evencast.Publisher([link.address, "unix:/run/w/no.sock" if rig.CONTROL else "/run/w/2.sock"])
except ValueError as error:
    rig.end(False, f"the list is refused: {error}")
publisher.publish(b"before")
link.cut()
time.sleep(0.5)
answer = outcome(publisher.submit(b"after", timeout_s=4))
rig.need(evencast.Publisher(link.address).publish(b"new"), "the first node still confirms orders")
rig.end(answer != "confirmed", f"an order after the lost connection: {answer}")
