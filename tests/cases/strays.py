"""An order reaches only a few peers, and its publisher then loses its disk."""

import struct
import time
from pathlib import Path

import evencast

from rig import (
    Link,
    apart,
    block,
    confirm,
    ec,
    kill,
    need,
    nodes,
    page,
    publish,
    ready,
    replay,
    sh,
    shows,
    standing,
    start,
    stop,
    until,
    wipe,
)
from stage import draw_up, fill, forget_strays, open_venue, strand, wrap


def read(subscriber):
    events = []
    while not isinstance(event := subscriber.receive(), evencast.Live):
        events.append(event)
    return events


def resumed(n, start):
    with evencast.Subscriber(f"unix:{n}.sock", start=start) as subscriber:
        return read(subscriber), subscriber.save()


def book(events):
    """The bytes of the orders that a subscriber keeps, if it obeys `abandoned`."""
    kept = []
    for it in events:
        if isinstance(it, evencast.Order):
            kept.append(it)
        if isinstance(it, evencast.Abandoned):
            kept = [o for o in kept if o.publisher != it.publisher or not it.start <= o.sequence < it.end]
    return [it.data for it in kept]


def case_first_order_later_stops_its_publisher():
    open_venue(5, clerks=(3, 4, 5), small=range(6))
    strand(b"one", b"two"), forget_strays(), block(), time.sleep(2), fill(3, 400), wrap(3)
    need(all(any(it[0] == "gap" for it in replay(n, 3)) for n in nodes), "logs that have wrapped")
    assert confirm(1)


def case_honest_opening_is_refused_for_good():
    open_venue(4, clerks=(3, 4), small=range(5))
    strand(*[b"stray"] * 5), stop(2), forget_strays(), block(), start(2)
    need(ready(2), "the holder's return"), fill(3, 600), wrap(3)
    assert confirm(1)


def case_first_order_never_settled():
    open_venue(5, clerks=(3, 4, 5))
    readers = [Link(n, {}) for n in (2, 3, 4, 5)]
    strand(b"first"), forget_strays(), block(), readers.append(Link(1, {})), time.sleep(3)
    assert until(lambda: len({b"first" in standing(it.drain(0.1)) for it in readers}) == 1, 27)


def case_gap_hides_abandoned_and_doubles_a_retry():
    open_venue(5, clerks=(3, 4, 5), small=range(6)), need(confirm(1, b"before"), "a first order")
    id_, _ = strand(b"buy", b"sell")
    before, saved = resumed(2, "beginning")
    forget_strays(), block(), fill(1, 400)
    need(publish(1, b"buy", id_=id_)[0] == "confirmed", "a confirmed retry"), wrap(1)
    after, _ = resumed(3, saved)
    need(any(isinstance(it, evencast.Gap) for it in after) and shows(3, b"buy"), "a gap before the retry")
    assert book(before + after).count(b"buy") == 1


def case_gap_hides_an_abandoned_order():
    open_venue(5, clerks=(3, 4, 5), small=range(6)), need(confirm(1, b"before"), "a first order")
    strand(b"stray")
    before, saved = resumed(2, "beginning")
    stray = [it for it in before if isinstance(it, evencast.Order)][-1].sequence
    forget_strays(), block(), fill(1, 600), wrap(1)
    told = [it for it in resumed(2, saved)[0] if isinstance(it, evencast.Gap | evencast.Abandoned)]
    need(any(isinstance(it, evencast.Gap) for it in told), "a log that has wrapped")
    assert any(it.publisher == 1 and it.start <= stray for it in told), told


def case_gap_hides_an_abandonment():
    open_venue(4, clerks=(3, 4), small=range(5)), need(confirm(1, b"before"), "a first order")
    strand(*[b"stray"] * 5), time.sleep(0.3)
    before, saved = resumed(2, "beginning")
    stop(2), forget_strays(), block(), fill(1, 600), wrap(1), start(2)
    need(ready(2) and confirm(1, b"last") and until(lambda: shows(2, b"last"), 10), "the holder's return")
    assert b"stray" not in book(before + resumed(2, saved)[0])


def case_stale_ack_confirms_an_order_that_is_lost():
    """Clerk 2 loses the only copy that a clerk has, and clerk 3 is later the only one to get another."""
    open_venue(5, clerks=(2, 3, 4, 5)), need(confirm(1, b"before"), "a first order")
    trader, [id_] = Link(1), strand(b"buy")
    trader.send(id_, b"buy"), kill(2), wipe(2), block(apart([1], nodes)), start(2)
    need(ready(2) and all(confirm(2) and trader.drain(1) for _ in range(30)), "a clerk that is well again")
    block(apart([1, 3], [2, 4, 5]))
    is_confirmed = trader.wait(lambda it: it[:2] == ("confirmed", id_), 8)
    forget_strays(at=[3]), block(), need(ready(*nodes) and confirm(1), "a venue that is well"), time.sleep(3)
    assert not is_confirmed or all(shows(n, b"buy") for n in nodes)


def assert_holders_catch_up(size, clerks, holders, fault):
    open_venue(size, clerks), need(confirm(1, b"before"), "a first order")
    strand(b"stray", at=holders), forget_strays(holders)
    need(all(confirm(1, b"later") for _ in range(10)), "ten confirmed orders"), fault(), block()
    assert until(lambda: all(standing(replay(n, 1)).count(b"later") == 10 for n in holders), 40)
    assert confirm(1)


def case_stray_holder_stuck_while_one_peer_is_down():
    assert_holders_catch_up(5, (2, 3, 4, 5), [2], lambda: stop(5))


def case_stray_holders_stuck_for_good_after_two_leave():
    def leave():
        ec("venue", "remove", "n9"), ec("venue", "remove", "n10"), time.sleep(3), stop(9, 10)

    assert_holders_catch_up(10, range(5, 11), [2, 3, 4], leave)


def case_confirmed_order_stays_abandoned():
    open_venue(4, clerks=(3, 4)), need(confirm(1, b"sell"), "a first order")
    live = [evencast.Subscriber(f"unix:{n}.sock", start="beginning", silence_limit_s=60) for n in (2, 3)]
    [id_] = strand(b"buy")
    forget_strays(), need(publish(1, b"buy", id_=id_)[0] == "confirmed", "a confirmed retry"), block()
    need(ready(2) and confirm(1, b"end"), "the holder's return"), time.sleep(4)
    feeds = [list(iter(lambda it=it: it.receive(0.1), None)) for it in live]
    feeds += [resumed(n, "beginning")[0] for n in (2, 3)]
    assert [book(it) for it in feeds] == [[b"sell", b"buy", b"end"]] * 4, [book(it) for it in feeds]


def case_forgotten_promise():
    """Node 2's clock is 200 s fast, and the clerks restart between node 1's two openings."""
    sh(f"cc -shared -fPIC -o shim.so '{Path(__file__).parents[1]}/record/shim.c'")
    Path("fault").write_bytes(struct.pack("<qq", 200 * 10**9, 0))
    (
        draw_up(7, clerks=(2, 3, 4, 5)),
        start(2, LD_PRELOAD="/run/w/shim.so", FAULT_FILE="fault"),
        start(1, 3, 4, 5),
    )
    need(ready(*nodes, limit=60), "a start without nodes 6 and 7"), strand(b"stray")
    kill(3, 4, 5), start(3, 4, 5), block(apart([1, 2], range(3, 8))), start(6, 7), forget_strays(), block()
    need(ready(*nodes, limit=60), "a venue that is well"), fill(1, 101, size=9)
    assert until(lambda: all(standing(replay(n, 1)).count(bytes(9)) == 101 for n in nodes), 20)


def assert_nobody_serves_a_stray(starts):
    """Its holder is away until the other logs have wrapped, while its publisher starts so many times."""
    open_venue(5, clerks=(3, 4, 5), small=(1, 3, 4, 5)), need(before := confirm(1, b"before"), "an order")
    time.sleep(1), strand(b"stray"), time.sleep(0.3)
    paths = [f"/v1/batch/1/{it[2]}" for it in replay(2, 1) if it[0] == "order"]
    served = [page(2, it) for it in paths]
    stop(2), forget_strays(), block()
    for _ in range(starts):
        kill(1), start(1), need(ready(1), "a start")
    fill(1, 600), wrap(1), start(2)
    need(ready(2) and confirm(1, b"last") and until(lambda: shows(2, b"last"), 10), "the holder's return")
    need(any(it[0] == "gap" for it in replay(2, 1)[1:]), "a gap in the holder's log")
    for _ in range(2):
        for n in (2, 3):
            kept = standing(replay(n, 1, {1: before}))
            assert b"before" in kept and b"stray" not in kept, (n, kept[:3])
        assert [page(2, it) == batch for it, batch in zip(paths, served, strict=True)] == [True, False]
        kill(2, 3), wipe(3), start(2, 3), need(ready(*nodes, limit=60), "a restart and a new disk")


def case_stray_before_a_gap_is_served():
    assert_nobody_serves_a_stray(starts=1)


def case_stray_whose_jump_the_cut_has_dropped_is_served():
    assert_nobody_serves_a_stray(starts=66)
