"""A node lacks blocks that a firm or a change of members depends on."""

import os
import threading
import time

from rig import (
    Link,
    admit,
    apart,
    block,
    confirm,
    delay_links,
    ec,
    need,
    new_id,
    nodes,
    ready,
    sh,
    start,
    status,
    stop,
    until,
    wipe,
)
from stage import draw_up, enact, open_venue

# isort: split
import evencast


def name_firm(*names):
    enact("firm", *names), time.sleep(5)


def replayed(n, data, limit=30):
    with evencast.Subscriber(f"unix:{n}.sock", start="beginning") as subscriber:
        events = iter(lambda: subscriber.receive(limit), None)
        return next((it for it in events if isinstance(it, evencast.Order) and it.data == data), None)


def first_block(n, number):
    with evencast.Tape(f"unix:{n}.sock", start=number) as tape:
        return next(iter(tape))


def is_whole(block):
    return block.changes is not None and all(it.firm is not None for it in block.orders)


def case_block_has_no_firms_while_the_one_before_is_fetched():
    draw_up(5, (1, 2, 3, 4)), delay_links(lambda a, b: 0.05 if 5 in (a, b) else 0)
    start(*range(1, 6)), need(ready(*nodes, limit=90), "a cold start")
    enact("firm", "n2", "n1"), need(confirm(5), "an order"), stop(5)
    link, present = Link(1), status(1)["tape"]["next"] + 1100
    while status(1)["tape"]["next"] < present:
        for _ in range(20):
            link.send(new_id(), b"order"), link.drain(0.001), link.seen.clear()
    start(5), need(until(lambda: "tape" in status(5), 10), "node 5's API")
    given, numbers = {}, range(present - 160, present)
    for number in numbers:
        threading.Thread(target=lambda n=number: given.update({n: first_block(5, n)}), daemon=True).start()
    assert until(lambda: len(given) == len(numbers), 60), f"only {len(given)} readers got a block"
    assert not (bare := [n for n, it in given.items() if not is_whole(it)]), bare


def case_replay_gives_an_old_order_a_later_firm():
    ec("venue", "new", "case"), [admit(n, mib=32) for n in (1, 2, 3, 4)], ec("venue", "found")
    start(1, 2, 3, 4), need(ready(1, 2, 3, 4), "a cold start"), name_firm("n1", "n2")
    with evencast.Writer("maker", "unix:2.sock", lease_s=5) as writer:
        writer.publish(b"buy 10")
    name_firm("n3", "n2"), time.sleep(92)
    with evencast.Publisher("unix:1.sock") as publisher:
        for _ in range(30):  # 12 MB, which the log holds and the tape does not.
            [publisher.submit(os.urandom(4000)) for _ in range(100)][-1].confirmed()
    time.sleep(92), need(confirm(1), "an order")
    need(until(lambda: all(status(n)["tape"]["first"] for n in nodes), 20), "tapes that have wrapped")
    stop(4), start(4), need(ready(4), "the restart")
    assert replayed(4, b"buy 10").firm == 1

    stop(4), wipe(4), start(4), need(ready(4, limit=60), "a start on a new disk"), time.sleep(10)
    order = replayed(4, b"buy 10")
    assert order.firm is None and 1 in order.other_firms, order
    try:
        need(not first_block(4, 0), "a tape that begins later")
    except evencast.TooOld as error:
        assert is_whole(first_block(4, error.first))


def case_stalled_tape_makes_a_node_guess_a_firm():
    open_venue(7, (4, 5, 6, 7))
    with evencast.Subscriber("unix:3.sock") as subscriber:
        writer = evencast.Writer("maker", "unix:2.sock", lease_s=60)
        stop(6, 7), enact("firm", "n1", "n2"), time.sleep(2)
        writer.submit(b"buy 10")
        events = iter(lambda: subscriber.receive(30), None)
        order = next(it for it in events if isinstance(it, evencast.Order) and it.data == b"buy 10")
    assert (order.firm, set(order.other_firms)) == (None, {1, 2}), order


def case_firm_changes_beyond_a_partition():
    """Nodes 1 to 3 hear a third of the members, and none of the clerks."""
    near, clerks = (1, 2, 3), (4, 5, 6, 7)
    draw_up(7, clerks)
    sh("cp venue.toml own.toml && sed -i s/venue.toml/own.toml/ 1.toml 2.toml 3.toml")
    start(*near, *clerks), need(ready(*nodes, limit=90), "a cold start")
    with evencast.Subscriber("unix:3.sock") as subscriber:
        writer = evencast.Writer("maker", "unix:2.sock", lease_s=60)
        block(apart(near, clerks)), enact("firm", "n1", "n2"), time.sleep(4)
        need(not status(3)["health"]["cut_off"], "a node that is not cut off")
        writer.submit(b"buy 10"), threading.Timer(1, block).start()
        events = iter(lambda: subscriber.receive(30), None)
        order = next(it for it in events if isinstance(it, evencast.Order) and it.data == b"buy 10")
    assert order.firm == 1, order
