"""A publisher signs two versions of an order, and the tape takes the one that a subscriber has not read."""

import json
import os
import shutil
import subprocess
import time

import evencast

import second_version
from rig import (
    BINARY,
    apart,
    block,
    confirm,
    from_json,
    kill,
    need,
    pause,
    publish,
    ready,
    replay,
    resume,
    standing,
    start,
    stop,
    wipe,
)
from stage import open_venue

PUBLISHER, NEAR = 4, 3


def command(n, seconds):
    """What `subscribe` has printed so far, in all its runs."""
    words = "subscribe", "--from=beginning", "--cursor=cursor", "--output=lines", f"--api=unix:{n}.sock"
    subprocess.run(["timeout", str(seconds), BINARY, *words], stderr=subprocess.DEVNULL)
    with open("lines") as lines:
        return [from_json(it) for it in lines if "type" in json.loads(it)]


def read(subscriber, seconds):
    events, stop_at = [], time.time() + seconds
    while time.time() < stop_at:
        it = subscriber.receive(0.2)
        if isinstance(it, evencast.Order):
            events.append(("order", it.publisher, it.sequence, None, it.data))
        elif isinstance(it, evencast.Abandoned):
            events.append(("abandoned", it.publisher, it.start, it.end))
        elif isinstance(it, evencast.Gap):
            events.append(("gap", it.publisher, it.start, it.end))
    return events


def give_first_version():
    """Returns its number, and a time from before it."""
    need(confirm(PUBLISHER, b"first"), "the first order")
    block(apart([PUBLISHER, NEAR], [1, 2]))
    since = time.time_ns()
    outcome, _, number = publish(PUBLISHER, b"buy 10", "accepted")
    need(outcome == "accepted", "an order"), time.sleep(0.2)
    return number, since


def sign_second_version(since):
    need(second_version.rewrite(PUBLISHER, since, lambda id_, _: (id_[::-1], b"sell 9")), "a second version")


def case_resumed_subscriber_keeps_a_lost_version():
    open_venue(4)
    _, since = give_first_version()
    pause(PUBLISHER), time.sleep(0.05), shutil.copytree("data4", "old4"), resume(PUBLISHER)
    need(publish(PUBLISHER, b"and more", "accepted")[0] == "accepted", "a later order"), time.sleep(0.2)
    with evencast.Subscriber(f"unix:{NEAR}.sock", start="beginning") as subscriber:
        events, saved = read(subscriber, 1), subscriber.save()
    need(
        standing(events) == standing(command(NEAR, 1)) == [b"first", b"buy 10", b"and more"],
        "the first version",
    )
    kill(PUBLISHER), wipe(PUBLISHER), os.rename("old4", "data4"), sign_second_version(since)
    block(apart([NEAR], [1, 2, PUBLISHER])), start(PUBLISHER)
    need(ready(PUBLISHER), "the publisher's start"), block()
    need(confirm(NEAR, b"last", limit=30), "the end of the partition"), time.sleep(2)
    with evencast.Subscriber("unix:1.sock", start=saved) as subscriber:
        events += read(subscriber, 3)
    assert sorted(standing(events)) == sorted(standing(command(1, 3))) == [b"first", b"last", b"sell 9"]


def case_lost_version_stays_before_a_gap():
    open_venue(4, small=range(5))
    number, since = give_first_version()
    stayer = evencast.Subscriber(f"unix:{NEAR}.sock", start="beginning")
    need(b"buy 10" in standing(read(stayer, 1)), "the first version")
    stop(NEAR), kill(PUBLISHER), sign_second_version(since), block(), start(PUBLISHER)
    need(ready(PUBLISHER), "the publisher's start")
    for _ in range(110):
        [confirm(PUBLISHER, os.urandom(4000)) for _ in range(5)], time.sleep(0.6)
    start(NEAR), need(ready(NEAR, limit=60) and confirm(NEAR, b"last"), "the return")
    assert any(it[:2] == ("gap", PUBLISHER) and it[2] <= number < it[3] for it in read(stayer, 10))
    assert b"buy 10" not in standing(replay(NEAR, PUBLISHER, {PUBLISHER: number}))
