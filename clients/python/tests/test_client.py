"""The library against real nodes."""

import json
import time
from collections.abc import Callable

import pytest
from venue import PATIENCE_S, Venue

import evencast
from evencast import Arrival, Event, Order, Publisher, Refusal, Subscriber


def wait_for(subscriber: Subscriber, wanted: Callable[[Event], bool]) -> Event:
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        if (event := subscriber.receive(0.1)) and wanted(event):
            return event
    raise AssertionError("the event never came")


def take(subscriber: Subscriber, count: int, skips_repeats: bool = False) -> list[Order]:
    def is_wanted(event: object) -> bool:
        return isinstance(event, Order) and not (skips_repeats and event.repeat)

    events = [wait_for(subscriber, is_wanted) for _ in range(count)]
    return [event for event in events if isinstance(event, Order)]


def publish(publisher: Publisher, data: bytes) -> int:
    """A busy test machine can make a node refuse for a moment, which publishes nothing."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return publisher.publish(data)
        except evencast.Refused:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def test_any_bytes_reach_every_node(venue: Venue) -> None:
    orders = [b"", "kaufe 10 für 99".encode(), bytes(range(256)) * 16]
    with (
        Publisher(venue.tcp(0)) as publisher,
        Subscriber(venue.unix(0)) as own,
        Subscriber(venue.tcp(3)) as far,
    ):
        sent = [(venue.ids[0], publish(publisher, data), data) for data in orders]
        for subscriber in own, far:
            assert [(order.publisher, order.sequence, order.data) for order in take(subscriber, 3)] == sent


def test_refusals_are_typed_and_an_id_publishes_once(venue: Venue) -> None:
    with Publisher(venue.unix(0)) as publisher, Subscriber(venue.unix(1)) as subscriber:
        sequence = publisher.publish(b"buy", retry_of=7, node=publisher.node)
        assert publisher.publish(b"buy", retry_of=7) == sequence
        for data, reason in (b"sell", Refusal.ID_REUSED), (bytes(4097), Refusal.TOO_LARGE):
            with pytest.raises(evencast.Refused) as refused:
                publisher.publish(data, retry_of=7, node=publisher.node)
            assert refused.value.reason is reason
        publish(publisher, b"last")
        assert [order.data for order in take(subscriber, 2)] == [b"buy", b"last"]


@pytest.mark.parametrize("is_bare", [False, True])
def test_a_saved_cursor_resumes_on_another_node(venue: Venue, is_bare: bool) -> None:
    with Publisher(venue.unix(0)) as publisher:
        with Subscriber(venue.unix(1)) as first:
            publish(publisher, b"seen")
            take(first, 1)
            saved = json.dumps({"version": 1, "cursor": first.cursor} if is_bare else first.save())
            with pytest.raises(ValueError, match=r"Subscriber\.save"):
                Subscriber(venue.unix(2), start=first.cursor)
        with Subscriber(venue.unix(2)) as witness:
            publish(publisher, b"missed")
            wait_for(witness, lambda event: isinstance(event, Order) and event.data == b"missed")
    with Subscriber(venue.unix(2), start=json.loads(saved)) as second:
        assert [(order.data, order.arrival) for order in take(second, 1)] == [(b"missed", Arrival.REPLAYED)]


@pytest.mark.parametrize("loses_disk", [False, True])
def test_both_ends_crash_and_no_order_is_lost_or_doubled(venue: Venue, loses_disk: bool) -> None:
    with Publisher(venue.unix(0)) as publisher, Subscriber(venue.unix(1)) as subscriber:
        pending = []
        for number in range(600):
            pending.append(publisher.submit(b"%d" % number, timeout_s=PATIENCE_S))
            time.sleep(0.001)
            if number == 300:
                for node in 0, 1:
                    venue.kill(node)
                if loses_disk:
                    venue.wipe(0)
                for node in 0, 1:
                    venue.start(node)
        confirmed = set()
        for order in pending:
            try:
                order.confirmed()
                confirmed.add(order.id)
            except evencast.Refused:
                pass
        publish(publisher, b"last")
        *seen, last = take(subscriber, len(confirmed) + 1, skips_repeats=loses_disk)
    assert confirmed and last.data == b"last"
    assert {order.id for order in seen} == confirmed


def test_without_its_node_a_client_says_what_it_knows(venue: Venue) -> None:
    with Publisher(venue.unix(0)) as publisher, Subscriber(venue.unix(0)) as subscriber:
        venue.kill(0)
        wait_for(subscriber, lambda event: isinstance(event, evencast.Disconnected))
        while publisher.health:
            time.sleep(0.01)
        with pytest.raises(evencast.NotSent):
            publisher.publish(b"buy", timeout_s=0.2)
        with pytest.raises(evencast.OutcomeUnknown):
            publisher.publish(b"buy", retry_of=1, timeout_s=0.2)


def test_a_node_left_alone_tells_its_traders(venue: Venue) -> None:
    with Publisher(venue.unix(0)) as publisher, Subscriber(venue.unix(0)) as subscriber:
        for node in 1, 2, 3:
            venue.kill(node)
        wait_for(subscriber, lambda event: isinstance(event, evencast.Health) and event.cut_off)
        with pytest.raises(evencast.Refused) as refused:
            publisher.publish(b"buy")
        assert refused.value.reason is Refusal.CUT_OFF
