#!/usr/bin/env python3
"""Bug 15.10: when lenders renew their posts, an idle borrower's next order misses the posts' peers.

Three of four lenders renew, 3 s before each of three rounds of orders. With CONTROL=1 none does.

Not in CI: its set-up has not had 20 runs.
"""

import time

import rig

rig.start_a_borrower()
worst = []
for days in (100, 101, 102):
    if not rig.CONTROL:
        rig.sh(f"for n in 1 2 3; do $E posts renew --days {days} --config $n.toml || exit; done")
    time.sleep(3)
    _, fair = rig.publish_watched(5, f"round{days}-", 20, 0, 10)
    worst.append(round(max(rig.leads(3, 2, f"round{days}-"))))
    time.sleep(2)
rig.end(int(sorted(worst)[1] > 30), f"each round's worst order was {worst} ms late; fair for {fair:.0%}")
