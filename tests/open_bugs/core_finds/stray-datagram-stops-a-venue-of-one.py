#!/usr/bin/env python3
"""Bug 80.3: one datagram from anybody makes a running venue of one refuse orders for 30 s.

The datagram has a header that names member 9, and then only zeros. With CONTROL=1 it is not sent.
"""

import socket
import time

from rig import CONTROL, confirm, ec, end, found, need, publish, ready, start

found(1), ec("venue", "found"), start(1)
need(ready(1, limit=60) and confirm(1), "a confirmed order")
if not CONTROL:
    socket.socket(type=socket.SOCK_DGRAM).sendto(bytes([4, 1, 9, 0]) + bytes(60), ("127.0.1.1", 7400))
time.sleep(1)
end(not confirm(1, limit=10), f"the last order ended as {publish(1)}")
