"""A node catches up, or confirms again, with very many orders waiting. These need quiet cores."""

import subprocess
import time
from pathlib import Path

from rig import BINARY, Link, admit, confirm, ec, kill, need, start, status, until
from stage import enact, open_venue


def head(n):
    try:
        return Link(n, "now").wait(lambda it: it[0] == "subscribed", 3)[1].get(1, 0)
    except (OSError, TypeError):
        return 0


def flow(rate, size, *more):
    lines = subprocess.Popen(["yes", "x" * size], stdout=subprocess.PIPE).stdout
    command = [BINARY, "publish", "--api", "unix:1.sock", "--rate", str(rate), *more]
    return subprocess.Popen(command, stdin=lines, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def case_catch_up_is_too_slow_for_larger_orders():
    open_venue(4), flow(20_000, 760), time.sleep(3), kill(4)
    before = head(1)
    time.sleep(30), need(570_000 < head(1) - before < 630_000, "20,000 orders a second"), start(4)
    assert until(lambda: head(1) - head(4) < 2000, 10)


def case_history_comes_at_the_venue_rate():
    open_venue(4)
    first, trader = confirm(1), flow(25_000, 8)
    need(until(lambda: head(1) > first + 200_000, 40), "a history"), trader.kill(), flow(950, 8)
    members = Path("venue.toml").read_text().split("[[amendment]]")[0]
    Path("new.toml").write_text(
        members.replace("max_orders_per_s = 50000", "max_orders_per_s = 1000") + "# end of venue file\n"
    )
    enact("from", "new.toml"), admit(5), time.sleep(1), start(5)
    assert until(lambda: head(1) - head(5) < 500, 30)


def case_removed_witness_leaves_orders_unconfirmed():
    open_venue(3)
    first = confirm(1)
    kill(3), time.sleep(2)
    traders = [flow(13_000, 8, "--wait", "accepted") for _ in range(3)]
    until(lambda: head(1) - first >= 1 << 18, 20), [it.kill() for it in traders], time.sleep(2)
    ec("venue", "remove", "n3")
    assert confirm(1, limit=17) and until(lambda: status(1)["health"]["confirming"], 3)
