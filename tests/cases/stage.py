"""The steps that several cases share."""

import os
import time

from rig import (
    Link,
    admit,
    apart,
    block,
    ec,
    kill,
    need,
    new_id,
    nodes,
    publish,
    ready,
    shows,
    start,
    stop,
    until,
    wipe,
)


def draw_up(size, clerks=(), small=()):
    """The `small` nodes retain 1 MiB."""
    ec("venue", "new", "case")
    for n in range(1, size + 1):
        admit(n, mib=1 if n in small else 1024)
    if clerks:
        ec("venue", "clerks", *clerks)
    ec("venue", "found")


def open_venue(size, clerks=(), small=()):
    draw_up(size, clerks, small)
    start(*range(1, size + 1))
    need(ready(*nodes, limit=90), "a cold start")


def strand(*orders, at=(2,)):
    """Node 1 accepts the orders, which reach only the nodes `at`. Returns their ids."""
    block(apart([1, *at], set(nodes) - {1, *at}))
    answers = [publish(1, order, "accepted") for order in orders]
    need(all(it and it[0] == "accepted" for it in answers), "accepted orders")
    need(until(lambda: all(shows(n, orders[-1]) for n in at), 3), "stray orders")
    return [it[1] for it in answers]


def forget_strays(at=(2,)):
    """Node 1 starts on an empty disk, while the nodes `at` are cut off."""
    kill(1), wipe(1), block(apart(at, set(nodes) - set(at))), start(1)
    need(ready(1), "a start on an empty disk")


def fill(n, count, size=4096):
    """Each order has a batch of its own. Returns once all are confirmed."""
    link = Link(n)
    for _ in range(count):
        id_, answer = new_id(), None
        while not answer or answer[0] == "refused":
            link.seen.clear(), link.send(id_, bytes(size))
            answer = link.wait(lambda it: it[0] in ("accepted", "refused"), 10)
    need(link.wait(lambda it: it[:2] == ("confirmed", id_), 20), "confirmed orders")


def wrap(n):
    """Nothing is retired under 90 s old, and then only as a new segment begins."""
    time.sleep(92), fill(n, 100), time.sleep(1)


def enact(*proposal):
    ec("venue", "propose", *proposal)
    ec("venue", "sign", "--key", "venue.toml.key", "--accept-late"), ec("venue", "submit"), time.sleep(2.5)


def rekey(n):
    ec("venue", "rekey", "--config", f"{n}.toml"), enact("requests", f"n{n}-rekey.request")
    ec("venue", "rekey", "--config", f"{n}.toml", "--finish"), stop(n), start(n)
    need(ready(n), "a start with the new key"), enact("requests", f"n{n}-rekey-finish.request")


def revoke(n):
    """It leaves the node stopped, with its new key in place."""
    ec("venue", "revoke", f"n{n}", ec("keygen", "new.key")), kill(n), os.rename("new.key", f"{n}.key")
