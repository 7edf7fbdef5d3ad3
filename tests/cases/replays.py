"""A subscriber resumes from before its node's log, while the peers that hold the orders are hard to reach."""

import time

import evencast

from rig import (
    Link,
    about,
    apart,
    block,
    confirm,
    ec,
    kill,
    need,
    one_way,
    pause,
    publish,
    ready,
    replay,
    resume,
    say,
    start,
    stop,
    wipe,
)
from stage import fill, open_venue, wrap


def open_wrapped(size, holder, clerks=()):
    """Only `holder` retains node 1's first orders. Returns the numbers of all of them."""
    open_venue(size, clerks, small=set(range(1, size + 1)) - {holder})
    fill(1, 200, size=1000), fill(2, 400), wrap(2), need(confirm(1), "a last order")
    time.sleep(1)
    held = [it[2] for it in replay(holder, 1) if it[0] == "order"]
    need(len(held) == 201, "every order at the holder")
    need(sum(it[0] == "order" for it in replay(size, 1)) == 1, "a log that has wrapped")
    return held


def resume_at(n, number):
    """Only node 1's chain begins before the log."""
    now = Link(n, "now").wait(lambda it: it[0] == "subscribed", 10)[1]
    return Link(n, now | {1: number})


def shown(link, limit):
    """Node 1's numbers and gaps, up to `live`."""
    assert link.wait(lambda it: it[0] == "live", limit), "the replay does not end"
    return [it[2] if it[0] == "order" else it[0] for it in about(link.seen, 1) if it[0] != "restart"]


def case_cut_off_node_tells_a_gap():
    held = open_wrapped(5, holder=2)
    others = [1, 2, 3, 4]
    both, deaf, mute = apart([5], others), one_way(others, [5]), one_way([5], others)
    cuts = [
        (both, 2),
        (both, 8),
        (both, 20),
        (deaf, 8),
        (mute, 8),
        (mute, 20),
        (apart([4, 5], [1, 2, 3]), 20),
    ]
    for turn, (pairs, seconds) in enumerate([*cuts, (both, 100)], 1):
        missed = held[-20 * turn :]
        block(pairs)
        reader = resume_at(5, missed[0])
        reader.drain(seconds), block()
        assert shown(reader, 60) == missed, (turn, shown(reader, 0))
        need(ready(5), "node 5 in touch")


def case_replay_while_half_the_venue_is_down():
    held = open_wrapped(6, holder=2)
    kill(1, 2, 3)
    reader = resume_at(6, held[0])
    assert shown(resume_at(6, held[-1]), 10) == held[-1:], "another subscriber is held up"
    reader.drain(30), start(1, 2, 3)
    assert shown(reader, 60) == held


def case_replay_while_half_the_venue_returns_one_by_one():
    held = open_wrapped(6, holder=2)
    kill(1, 2, 3)
    reader = resume_at(6, held[0])
    reader.drain(10), start(1, 3), reader.drain(1.5), start(2)
    assert shown(reader, 60) == held


def case_replay_of_a_publisher_that_never_returns():
    held = open_wrapped(5, holder=1, clerks=(2, 3, 4, 5))
    kill(1)
    # It has 90 s to return, once.
    for least in 88, 0:
        began = time.time()
        assert shown(resume_at(5, held[0]), least + 20) == ["gap", held[-1]]
        assert time.time() - began >= least
        say(f"the gap took {time.time() - began:.1f} s")
    assert confirm(2)


def case_replay_of_a_dead_publisher_from_a_peer_that_pauses():
    held = open_wrapped(5, holder=2, clerks=(2, 3, 4, 5))
    kill(1), pause(2)
    reader = resume_at(5, held[0])
    reader.drain(1.5), resume(2)
    assert shown(reader, 30) == held


def assert_lossy_replays_are_whole(holder):
    held = open_wrapped(4, holder)
    for turn, loss in enumerate((5, 20, 20, 35, 35), 1):
        block(loss=loss)
        began, missed = time.time(), held[-40 * turn :]
        reader = resume_at(4, missed[0])
        assert shown(reader, 120) == missed, (loss, shown(reader, 0))
        say(f"{loss}% of loss: {time.time() - began:.1f} s")


def case_lossy_replay_from_the_publisher():
    assert_lossy_replays_are_whole(1)


def case_lossy_replay_from_another_peer():
    assert_lossy_replays_are_whole(2)


def case_closed_chain_stays_a_gap():
    """Node 5 is removed with an unconfirmed order. Node 6 is away, and returns while the holder is down."""
    clerks = 1, 2, 3, 4
    open_venue(6, clerks, small=(2, 3, 4, 5))
    need((first := confirm(5)) and confirm(5), "the first orders")
    time.sleep(1), stop(6), need(all(confirm(5) for _ in range(5)), "five more"), time.sleep(1)
    block(apart(clerks, clerks)), need(publish(5, b"last", "accepted")[0] == "accepted", "a last order")
    time.sleep(1), stop(*clerks, 5), ec("venue", "remove", "n5"), block(), start(*clerks)
    need(ready(*clerks), "the venue without node 5"), fill(2, 600), wrap(2)

    def has_gap(n):
        return any(it[0] == "gap" for it in replay(n, 5, {5: first}))

    stop(1), start(6), need(ready(6, limit=60), "node 6 in touch"), time.sleep(2)
    need(has_gap(6), "a gap while node 1 is down")
    start(1), need(ready(1) and not has_gap(1), "every order at node 1"), time.sleep(10)
    assert not has_gap(6)
    stop(6), start(6), need(ready(6, limit=60), "a restart")
    assert not has_gap(6)


def case_new_disk_gives_up_a_stopped_publisher():
    """Only node 4 still has its orders, and is down for 30 s while a subscriber resumes at a new disk."""
    open_venue(5, clerks=(1, 2, 3), small=(1, 2, 3, 5))
    need(confirm(4, b"first"), "the first order")
    with evencast.Subscriber("unix:5.sock", start="beginning") as subscriber:
        next(subscriber.orders()), time.sleep(1), subscriber.receive(0.5)
        saved = subscriber.save()
    stop(5), wipe(5), need(confirm(4, b"missed"), "the next order"), fill(4, 400), wrap(4)
    need(all(any(it[0] == "gap" for it in replay(n, 4)) for n in (1, 2, 3)), "logs that have wrapped")
    stop(4), start(5), time.sleep(1)
    with evencast.Subscriber("unix:5.sock", start=saved) as subscriber:
        time.sleep(30), start(4)
        assert next(subscriber.orders(ignore_losses=True)).data == b"missed"
