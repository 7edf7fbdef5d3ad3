#!/usr/bin/env python3
"""Bug 111.2: a writer that timed out while the tape stood still fences the running one afterwards.

Not in CI: the opening sometimes expires first. `CONTROL=1` leaves it out.
"""

import os
import signal
import sys
import time
from pathlib import Path

os.environ["EVENCAST_BIN"] = os.path.abspath(sys.argv[1])
sys.path[:0] = [str(Path(__file__).resolve().parents[3] / "clients/python" / it) for it in ("src", "tools")]


def main():
    from evencast import Fenced, Opening, Tape, Writer
    from venue import Venue

    venue = Venue(4)
    venue.run("venue clerks node-2 node-3")
    venue.name_firm(0, 1)
    with venue, Writer("maker", venue.unix(0), lease_s=20) as running:
        for clerk in 2, 3:
            venue.processes[clerk].send_signal(signal.SIGSTOP)
        try:
            time.sleep(1) if os.environ.get("CONTROL") else Writer("maker", venue.unix(1), timeout_s=1)
        except TimeoutError as error:
            print(time.time_ns(), error)
        time.sleep(1)
        for clerk in 2, 3:
            venue.processes[clerk].send_signal(signal.SIGCONT)
        time.sleep(2)
        try:
            running.publish(b"quote")
        except Fenced as error:
            with Tape(venue.unix(0), start=running.number + 1) as tape:
                orders = (it for block in tape for it in block.orders)
                print(next(it for it in orders if isinstance(it.writer, Opening) and not it.void))
            sys.exit(f"BROKEN: {error}")
        print("the running writer goes on")


main()
