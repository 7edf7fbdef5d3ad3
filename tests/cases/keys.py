"""A node fetches orders whose key has since been replaced."""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import confirm, kill, need, nodes, pause, ready, replay, resume, standing, start, until, wipe
from stage import fill, open_venue, rekey, revoke, wrap


def start_while_paused(n, *others):
    pause(*others), start(n), time.sleep(2), resume(*others)


def case_key_replaced_too_soon():
    open_venue(5, clerks=(2, 3, 4, 5)), kill(2), fill(1, 200, size=100), revoke(1), time.sleep(3), start(1)
    need(ready(1) and confirm(1), "the new holder's order"), start_while_paused(2, 3, 4, 5)
    need(ready(*nodes), "node 2's return")
    for n in nodes:
        kinds = [it[0] for it in replay(n, 1) if it[0] != "restart"]
        assert kinds == ["order"] * 200 + ["key_replaced", "order"], (n, kinds)


def case_slow_retired_keys():
    open_venue(16, clerks=(15, 16))
    publishers = range(1, 15)
    list(ThreadPoolExecutor(14).map(lambda n: fill(n, 3500, size=100), publishers))
    for n in publishers:
        revoke(n), start(n)
    time.sleep(3), need(ready(*nodes), "starts with the new keys"), kill(1), wipe(1), start(1)
    assert ready(1, limit=30)
    assert until(lambda: len(standing(replay(1))) == 49_000, 30)


def case_stuck_retired_keys():
    open_venue(5, clerks=(2, 3, 4, 5), small=(4, 5)), kill(2), fill(1, 10), rekey(1)
    fill(4, 500), wrap(4), start(2), need(ready(*nodes), "node 2's return"), time.sleep(2)
    need([len(standing(replay(n, 1))) for n in (2, 4, 5)] == [10, 0, 0], "logs that have wrapped")
    revoke(1), wipe(1), time.sleep(2.5), start_while_paused(1, 2, 3)
    assert ready(1, limit=60)


def case_stuck_while_a_peer_is_down():
    open_venue(5, clerks=(2, 3, 4, 5), small=(4, 5)), kill(2), fill(1, 10), rekey(1)
    fill(4, 500), wrap(4), need(len(standing(replay(4, 4))) < 600, "logs that have wrapped")
    kill(1), wipe(1), start(1)
    assert ready(1, limit=60)
