"""Signals and forks. A handler runs as a function begins or a built-in returns, so the tests try each."""

import itertools
import math
import os
import struct
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from types import FrameType, SimpleNamespace

import pytest
from stand_in import StandIn, frame, order, stand_in
from venue import PATIENCE_S

import evencast
from evencast import Abandoned, Disconnected, Live, Order, Publisher, Restart, Subscriber
from evencast._connection import Connection, Target


class Interrupt(BaseException):
    pass


def interrupt() -> None:
    raise Interrupt


@contextmanager
def handler_at(place: int, handler: Callable[[], object]) -> Iterator[list[bool]]:
    """Runs `handler` at the library's place of that number. The list is empty if there were fewer."""
    places, has_run = itertools.count(), list[bool]()

    def watch(frame: FrameType, event: str, _: object) -> None:
        is_place = event in ("call", "c_return") and frame.f_globals["__name__"].startswith("evencast")
        if is_place and next(places) == place:
            has_run.append(True)
            handler()

    sys.setprofile(watch)
    try:
        yield has_run
    finally:
        sys.setprofile(None)


@pytest.fixture
def node() -> Iterator[StandIn]:
    with stand_in() as running:
        yield running


def subscribe(node: StandIn) -> Subscriber:
    return Subscriber(node.endpoint, start="beginning", silence_limit_s=PATIENCE_S)


@pytest.mark.parametrize("is_resumed", [False, True])
def test_an_interrupted_subscriber_loses_no_event(node: StandIn, is_resumed: bool) -> None:
    node.feed = [
        (1, order(0, 1)),
        (2, order(1, 2)),
        (50, frame(0x35, struct.pack("<HQQ", 7, 1, 2))),
        (50, frame(0x34, struct.pack("<HQ", 7, 50))),
        (51, order(50, 2)),
        (52, order(51, 3)),
    ]
    for place in itertools.count():
        subscriber, events = subscribe(node), []
        with handler_at(place, interrupt) as has_run:
            while subscriber._cursor.positions.get(7) != 52:
                try:
                    events += [subscriber.receive()]
                except Interrupt:
                    # The stand-in cannot resume between an abandonment and its restart.
                    if is_resumed and not (events and isinstance(events[-1], Abandoned)):
                        subscriber.close()
                        subscriber = Subscriber(
                            node.endpoint, start=subscriber.save(), silence_limit_s=PATIENCE_S
                        )
        subscriber.close()
        story = [(it.id, it.repeat) if isinstance(it, Order) else type(it) for it in events]
        expected = [(1, False), (2, False), Abandoned, Restart, (2, True), (3, False)]
        assert [it for it in story if it not in (evencast.Heartbeat, evencast.Health)] == expected, place
        if not has_run:
            break
    assert place > 50


@pytest.mark.parametrize("deed", ["raise", "publish", "close"])
@pytest.mark.parametrize("next_hand_off", [-math.inf, math.inf], ids=["alone", "in a burst"])
def test_a_handler_neither_alters_an_order_nor_hangs_the_publisher(
    node: StandIn, deed: str, next_hand_off: float
) -> None:
    for place in itertools.count():
        node.orders.clear()
        with Publisher(node.endpoint, silence_limit_s=PATIENCE_S) as publisher:
            publisher._next_hand_off = next_hand_off
            handler = {
                "raise": interrupt,
                "publish": lambda: publisher.publish(b"2", id=2),
                "close": publisher.close,
            }
            with handler_at(place, handler[deed]) as has_run, suppress(Interrupt, evencast.NotSent):
                publisher.publish(b"1" * 4096, id=1)
            if deed != "close":
                publisher.publish(b"3", id=3)
        sent = [it for it in [(1, b"1" * 4096), (2, b"2"), (3, b"3")] if it in node.orders]
        assert sorted(node.orders) == sent, place
        if not has_run:
            break
    assert place > 10


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_forked_child_disturbs_neither_client_of_its_parent(node: StandIn) -> None:
    node.feed = [(number + 1, order(number, number)) for number in range(3)]
    with Publisher(node.endpoint, silence_limit_s=PATIENCE_S) as publisher, subscribe(node) as subscriber:
        if not (child := os.fork()):
            try:
                with publisher, subscriber, pytest.raises(RuntimeError, match="fork"):
                    publisher.publish(str(next(subscriber.orders()).id).encode())
                os._exit(0)
            finally:
                os._exit(1)
        assert os.waitpid(child, 0)[1] == 0
        publisher.publish(b"parent", id=1)
        assert [it.id for it in itertools.islice(subscriber.orders(), 3)] == [0, 1, 2]
    assert node.orders == [(1, b"parent")]


def test_calls_keep_their_timeouts_while_the_node_hangs(node: StandIn) -> None:
    with Publisher(node.endpoint, silence_limit_s=10**6) as publisher:
        with Subscriber(node.endpoint, start="beginning", silence_limit_s=10**6) as subscriber:
            node.greets.clear()
            node.cut()
            assert any(isinstance(event, Disconnected) for event in subscriber)
            assert subscriber.receive(0.01) is None
        for _ in range(3):
            with pytest.raises((evencast.NotSent, evencast.OutcomeUnknown)):
                publisher.publish(b"buy", timeout_s=0.1)


def test_a_bad_id_and_a_closed_publisher_leave_nothing_untrue(node: StandIn) -> None:
    with Publisher(node.endpoint, silence_limit_s=PATIENCE_S) as publisher, pytest.raises(TypeError):
        publisher.submit(b"buy", id=1.0)
    with pytest.raises(evencast.NotSent):
        publisher.publish(b"buy")
    with pytest.raises(evencast.OutcomeUnknown):
        publisher.publish(b"buy", retry_of=1)


def test_a_cursor_of_another_venue_is_refused(node: StandIn) -> None:
    with subscribe(node) as subscriber:
        saved = subscriber.save()
    assert saved["venue"] == "test"
    with pytest.raises(evencast.Rejected, match="staging"):
        Subscriber(node.endpoint, start=saved | {"venue": "staging"}, silence_limit_s=PATIENCE_S)


def test_a_stall_after_an_empty_poll_does_not_pass_for_the_nodes_silence(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    with stand_in() as node, closing(Connection(Target(node.endpoint, None, 60))) as connection:
        real_poll, real_s = connection._poll, time.monotonic

        def poll_and_stall(timeout_ms: float) -> list:
            monkeypatch.setattr(time, "monotonic", lambda: real_s() + 100)
            connection._poll = real_poll
            return []

        connection._poll = SimpleNamespace(register=real_poll.register, poll=poll_and_stall)
        connection.read(0)
        node.streams[0].sendall(frame(0x32, b""))
        connection.read(0)
        assert connection.messages[-1] == Live()
        with pytest.raises(ConnectionError, match="said nothing"):
            monkeypatch.setattr(time, "monotonic", lambda: real_s() + 200)
            connection.read(0)


def test_a_reader_of_the_tape_passes_on_a_handlers_timeout(node: StandIn) -> None:
    def time_out(_: float) -> None:
        raise TimeoutError("the program's own")

    node.greeting += frame(0x40, bytes(8))
    with evencast.Tape(node.endpoint, silence_limit_s=PATIENCE_S) as tape:
        tape._link._poll = SimpleNamespace(register=lambda *_: None, poll=time_out)
        with pytest.raises(TimeoutError, match="own"):
            tape.receive()


def test_a_python_that_has_no_poll_publishes_and_subscribes(node: StandIn, monkeypatch) -> None:
    monkeypatch.delattr("select.poll")
    node.feed = [(1, order(0, 9))]
    with Publisher(node.endpoint, silence_limit_s=PATIENCE_S) as publisher, subscribe(node) as subscriber:
        node.cut()
        publisher.publish(b"buy")
        assert next(subscriber.orders()).id == 9
