#!/usr/bin/env python3
"""Bug 3.12: after a crash, `subscribe --cursor` repeats the orders that were read since its last save.

The command is killed with its lines still in the pipe, and its reader then takes them. No order may come
twice. In the control the command ends by itself.
"""

import subprocess

import rig

ORDERS = 50
rig.venue(3)
rig.ec("publish", "--api", rig.api(1), input="".join(f"quote-{n}\n" for n in range(ORDERS)))
rig.until(lambda: len(rig.orders(2)) == ORDERS, 60, "the orders did not come")
words = ("subscribe", "--api", rig.api(2), "--from", "beginning", "--cursor", "place.json", "--until-live")
command = rig.spawn(*words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
rig.need("live\n" in command.stderr, "the command did not subscribe")
if not rig.CONTROL:
    command.kill()
    command.wait()
shown = [it.split()[-1] for it in command.communicate()[0].splitlines() + rig.ec(*words).splitlines()]
rig.need(len(set(shown)) == ORDERS, "not every order was shown")
rig.end(len(shown) > ORDERS, f"of {ORDERS} orders, {len(shown) - ORDERS} came twice")
