"""What is right, where the product is known to be wrong. Each number names a file in journal/bugs."""

import signal
from contextlib import suppress
from itertools import takewhile

import pytest
from venue import Venue

from evencast import NotSent, Order, OutcomeUnknown, Publisher, Subscriber, Tape, Writer


def open_bug(number):
    return pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason=f"open bug {number}")


@open_bug("60.3")
def test_an_order_in_doubt_does_not_keep_a_publisher_at_a_dead_node(venue):
    with Publisher([venue.unix(0), venue.unix(1)]) as publisher:
        (first := publisher.submit(b"first")).confirmed()
        node = venue.ids.index(first.publisher)
        venue.processes[node].send_signal(signal.SIGSTOP)
        publisher.submit(b"in doubt", timeout_s=6)
        venue.kill(node)
        try:
            publisher.publish(b"next", timeout_s=3)
        except NotSent:
            pytest.fail("it has not moved")


@open_bug("60.10")
def test_a_publisher_that_moves_keeps_its_orders_in_turn():
    venue = Venue(4)
    # The node dies while it holds the first order back.
    file = venue.directory / "venue.toml"
    file.write_text(file.read_text().replace("[rules]", "[tape]\nhold_ms = 4000\n\n[rules]"))
    with venue, Publisher([venue.unix(0), venue.unix(1)]) as publisher, Tape(venue.unix(2), start=0) as tape:
        (buy := publisher.submit(b"buy", timeout_s=5)).accepted()
        venue.kill(node := venue.ids.index(buy.publisher))
        with suppress(OutcomeUnknown):
            buy.confirmed()
        publisher.publish(b"cancel")
        venue.start(node)
        venue.run(f"publish end --timeout 60 --api {venue.unix(node)}")
        orders = (it.data for block in tape for it in block.orders if not it.void)
        counted = list(takewhile(lambda data: data != b"end", orders))
    if counted == [b"cancel", b"buy"]:
        pytest.fail("the buy counts after its cancel")


@open_bug("60.11")
def test_orders_gives_a_writers_order_once_though_it_went_through_two_nodes():
    venue = Venue(4)
    venue.name_firm(0, 1)
    with venue, Writer("maker", [venue.unix(0), venue.unix(1)], lease_s=60) as writer:
        with Subscriber(venue.unix(0)) as subscriber:
            # No block shows the order, so the writer tries its other node.
            for clerk in 2, 3:
                venue.processes[clerk].send_signal(signal.SIGSTOP)
            quote, nodes = writer.submit(b"quote", timeout_s=60), set()
            while len(nodes) < 2:
                assert not quote.done()
                if isinstance(event := subscriber.receive(1), Order) and event.data == b"quote":
                    nodes.add(event.publisher)
        for clerk in 2, 3:
            venue.processes[clerk].send_signal(signal.SIGCONT)
        for node in 0, 1:
            venue.run(f"publish end --timeout 60 --api {venue.unix(node)}")
        with Subscriber(venue.unix(0), start="beginning") as subscriber:
            shown, orders = [], subscriber.orders()
            while shown.count(b"end") < 2:
                shown.append(next(orders).data)
    if shown.count(b"quote") > 1:
        pytest.fail("it is shown twice")


@open_bug("60.1")
def test_an_order_that_two_writers_send_under_one_id_counts_once(venue):
    numbers = set()
    for _ in range(2):
        with Writer("maker", venue.unix(0), lease_s=60) as writer, suppress(OutcomeUnknown):
            numbers.add(writer.publish(b"buy", id=7))
    if len(numbers) > 1:
        pytest.fail("it counts twice")
