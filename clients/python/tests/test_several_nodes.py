"""An order that one node has taken, and a client that goes on at another."""

import signal
import threading
from contextlib import suppress
from itertools import takewhile

import pytest
from stand_in import frame, stand_in
from venue import Venue

from evencast import Expired, NotSent, Order, OutcomeUnknown, Publisher, Subscriber, Tape, Writer


def leave_in_doubt(venue, publisher, **terms):
    """Kills the publisher's node, with an order on its way there."""
    (first := publisher.submit(b"first")).confirmed()
    venue.processes[node := venue.ids.index(first.publisher)].send_signal(signal.SIGSTOP)
    order = publisher.submit(b"in doubt", **terms)
    venue.kill(node)
    return node, first, order


@pytest.mark.xfail(raises=NotSent, strict=True, reason="open bug 60.3")
def test_an_order_in_doubt_does_not_keep_a_publisher_at_a_dead_node(venue):
    with Publisher([venue.unix(0), venue.unix(1)]) as publisher:
        leave_in_doubt(venue, publisher, timeout_s=6)
        publisher.publish(b"next", timeout_s=3)


def test_it_keeps_it_only_until_its_expiry_and_a_retry_asks_every_node(venue):
    with Publisher([venue.unix(0), venue.unix(1)]) as publisher:
        node, first, order = leave_in_doubt(venue, publisher, timeout_s=60, expires_in_s=1)
        publisher.publish(b"next")
        retry = publisher.submit(b"first", retry_of=first.id, timeout_s=60)
        venue.start(node)
        assert (retry.confirmed(), retry.publisher) == (first.confirmed(), first.publisher)
        with pytest.raises((OutcomeUnknown, NotSent, Expired)):
            order.confirmed()
    told = venue.run(f"publish first --retry {first.id:x} --api {venue.unix(1 - node)},{venue.unix(node)}")
    assert told.endswith(f"confirmed as sequence {first.confirmed()}")


def test_a_publisher_that_moves_keeps_its_orders_in_turn():
    venue = Venue(4)
    # The node dies while it holds the first order back.
    venue.set_tape(hold_ms=4000)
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
    assert counted in ([b"cancel"], [b"buy", b"cancel"])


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
        lines = venue.run(
            f"subscribe --api {venue.unix(0)} --from beginning --until-live --json"
        ).splitlines()
    assert shown.count(b"quote") == 1
    assert sum('"quote"' in line and '"repeat"' not in line for line in lines) == 1


def test_no_node_publishes_a_writers_order_as_a_plain_one(venue):
    with Writer("maker", venue.unix(0), lease_s=60) as writer:
        (order := writer.submit(b"buy")).confirmed()
    of_the_command = venue.run(f"publish buy --writer other --lease 60 --api {venue.unix(0)}").split()[0]
    with Publisher(venue.unix(1)) as publisher:
        for id in order.id, int(of_the_command, 16):
            with pytest.raises(OutcomeUnknown):
                publisher.publish(b"buy", retry_of=id)


@pytest.mark.parametrize("client", [Publisher, Subscriber, Tape])
@pytest.mark.parametrize("spare", ["/run/2.sock", "127.0.0.1:74110"])
def test_a_mistyped_spare_endpoint_is_refused_at_once(client, spare):
    with stand_in() as node, pytest.raises(ValueError, match=spare):
        node.greeting += frame(0x40, bytes(8))
        client([node.endpoint, spare])


def test_orders_that_are_left_at_a_dead_node_add_no_work_to_later_ones():
    calls = []

    def count(place, event, _):
        if event == "call" and place.f_globals["__name__"].startswith("evencast"):
            calls.append(None)

    with stand_in() as node:
        threading.setprofile(count)
        publisher = Publisher([node.endpoint, node.endpoint + ".dead"], silence_limit_s=60)
        threading.setprofile(None)
        # The next connections are those that ask after old orders, and they get no answer.
        node.greets.clear()
        for id in range(200):
            publisher.submit(b"quote", retry_of=id, timeout_s=5)
        calls.clear()
        for _ in range(50):
            publisher.publish(b"order")
        assert len(calls) < 50 * 400
        publisher.close()
