#!/usr/bin/env python3
"""Bug 9.12: `venue list` leaves out a site's slow hop, though it promises every fact.

CONTROL=1 states the same figure as the last link.
"""

from rig import CONTROL, end, sh

fact = "--last-link-us" if CONTROL else "--slow-hop-us"
sh(f"$E venue new trial && $E venue vouch 192.0.2.0/24 --gateway 192.0.2.1 {fact} 31337")
listed = sh("$E venue list | grep -B 1 '^192'").stdout
end("31337" in listed, "\n" + listed)
