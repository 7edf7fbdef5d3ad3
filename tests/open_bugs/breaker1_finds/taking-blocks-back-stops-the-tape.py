#!/usr/bin/env python3
"""Bug 192.3: a restart that takes given-up blocks back can stop the tape.

The signers restart the tape at too early a block, and the nodes set the later ones aside. A few blocks on,
the signers take that back with a restart at the old end. All five nodes run, and member 5 hears of each
roster from its peers. With CONTROL=1 the tape in between has first grown past the old end.

Not in CI: it is a race, which shows in about a third of the runs.
"""

import shutil
import subprocess
from pathlib import Path

from rig import BINARY, CONTROL, confirm, ec, end, need, nodes, ready, say, start, status, stop, until
from stage import draw_up

CLERKS = 1, 2, 3, 4


def tape(n=1):
    return status(n).get("tape", {"next": 0})


def restart_at(place):
    ec("venue", "propose", "restart-tape", place["next"], place["hash"], place.get("committee", 0))
    ec("venue", "sign", "--key", "venue.toml.key", "--accept-late", "--provider-asked")
    ec("venue", "submit")


def grow_to(number):
    while tape()["next"] < number:
        need(confirm(1, limit=30), "a confirmed order")
    return tape()


draw_up(5, CLERKS)
shutil.copy("venue.toml", "own.toml")
Path("5.toml").write_text(Path("5.toml").read_text().replace("venue.toml", "own.toml"))
start(*CLERKS, 5)
need(ready(*nodes, limit=90), "a cold start")
early = grow_to(20)
late = grow_to(120)
restart_at(early)
need(until(lambda: all(tape(n).get("committee") for n in nodes), 30) and ready(*nodes), "the first restart")
between = grow_to(late["next"] + 10 if CONTROL else early["next"] + 30)
say(f"the tapes part at {early['next']}, and end at {late['next']} and {between['next']}")
restart_at(late)


def has_gone_on():
    return all(tape(n).get("committee", 0) > between["committee"] for n in nodes)


goes_on = until(has_gone_on, 40)
for n in nodes:
    text = subprocess.run([BINARY, "status", "--api", f"unix:{n}.sock"], capture_output=True, text=True)
    say(n, *(" ".join(it.split()) for it in text.stdout.splitlines() if it.startswith("  tape")))
if not goes_on:
    stop(*nodes), start(*nodes)
    say(
        "once every node is started again, the tape", "goes on" if until(has_gone_on, 25) else "stays stopped"
    )
end(not goes_on, f"the tape {'goes on' if goes_on else 'has stopped'}")
