"""Orders that have waited for the trader are not called on time."""

import struct
import time
from collections.abc import Callable
from contextlib import closing

import pytest
from stand_in import frame, stand_in
from venue import PATIENCE_S, Venue

from evencast import Arrival, Heartbeat, Live, Order, Publisher, Refusal, Refused, Subscriber, _wire
from evencast._connection import Connection, Target
from evencast._node_clock import NodeClock

MS = 1_000_000
HOUR_MS = 3_600_000
FALL_MS = -900


def arrival(clock: NodeClock, node_ms: int, local_ms: int) -> Arrival:
    order = Order(1, 1, 1, node_ms * MS, node_ms * MS, Arrival.ON_TIME, b"")
    clock.handle_heartbeat(local_ms * MS, Heartbeat(node_ms * MS))
    clock.judge(local_ms * MS, order)
    return order.arrival


@pytest.mark.parametrize("skew_ms", [0, 70_000])
def test_orders_that_waited_for_the_trader_are_late_whatever_its_clock_says(skew_ms: int) -> None:
    clock = NodeClock()
    assert arrival(clock, 1000, 1000 + skew_ms) is Arrival.ON_TIME
    assert all(arrival(clock, 500 * beat, 21_000 + skew_ms) is Arrival.LATE for beat in range(3, 42))
    assert arrival(clock, 21_000, 21_004 + skew_ms) is Arrival.ON_TIME


def test_a_clock_that_has_stepped_is_followed_after_one_question() -> None:
    clock = NodeClock()
    arrival(clock, 0, 0)
    assert not clock.handle_heartbeat(500 * MS, Heartbeat(500 * MS))
    assert clock.handle_heartbeat(10_000 * MS, Heartbeat(1000 * MS))
    clock.handle_time(10_400 * MS, 10_000 * MS, 1000 * MS)
    assert arrival(clock, 1500, 10_500) is Arrival.ON_TIME
    assert arrival(clock, 2000, 11_006) is Arrival.LATE


@pytest.mark.parametrize(("skew_ms", "is_another_node"), [(0, False), (70_000, False), (70_000, True)])
def test_a_link_that_has_slowed_stays_late(skew_ms: int, is_another_node: bool) -> None:
    clock = NodeClock()
    arrival(clock, 0, skew_ms + 9000 * is_another_node)
    clock.must_time_again = is_another_node
    for node_ms in range(500, 500_000, 500):
        clock.handle_time((node_ms + skew_ms + 50) * MS, (node_ms + skew_ms - 50) * MS, node_ms * MS)
        assert arrival(clock, node_ms, node_ms + skew_ms + 50) is Arrival.LATE


def test_the_node_answers_a_subscriber_whose_clock_has_stepped(
    venue: Venue, monkeypatch: pytest.MonkeyPatch
) -> None:
    with Subscriber(venue.unix(0)) as subscriber:
        real_ns, deadline = time.time_ns, time.monotonic() + PATIENCE_S
        monkeypatch.setattr(time, "time_ns", lambda: real_ns() + 3_600_000 * MS)
        while subscriber._clock._lead_ns < 3_500_000 * MS:
            assert subscriber.receive() and time.monotonic() < deadline


def test_a_backlog_stays_late_however_long_it_is() -> None:
    clock = NodeClock()
    arrival(clock, 0, 0)
    assert all(arrival(clock, 500 * beat, 500 * beat + 9000) is Arrival.LATE for beat in range(1, 1000))


@pytest.mark.parametrize("lead_ms", [20, 0])
def test_the_way_from_the_node_counts_until_a_quicker_answer_comes(lead_ms: int) -> None:
    clock = NodeClock()
    clock.round_trip_ns = 40 * MS
    assert arrival(clock, 1000, 1000 + lead_ms) is Arrival.LATE and clock.seems_far()
    clock.handle_time((1001 + lead_ms) * MS, (1001 + lead_ms) * MS, 1001 * MS)
    assert arrival(clock, 1002, 1002 + lead_ms) is Arrival.ON_TIME


def test_a_first_heartbeat_that_has_waited_does_not_hide_the_way() -> None:
    clock = NodeClock()
    clock.round_trip_ns = 100 * MS
    clock.handle_heartbeat(1200 * MS, Heartbeat(1000 * MS))
    clock.judge(1250 * MS, order := Order(1, 1, 1, 1200 * MS, 1200 * MS, Arrival.ON_TIME, b""))
    assert order.arrival is Arrival.LATE


def test_a_link_that_has_slowed_stays_late_after_the_clock_is_set_back() -> None:
    clock = NodeClock()
    arrival(clock, 5000, 5000)
    assert clock.handle_heartbeat(5050 * MS, Heartbeat(6000 * MS))
    clock.handle_time(5150 * MS, 5050 * MS, 6100 * MS)
    assert arrival(clock, 6500, 5550) is Arrival.LATE


def test_heartbeats_that_waited_for_a_poll_do_not_pass_for_a_difference_of_clocks() -> None:
    with stand_in() as node, Subscriber(node.endpoint, start={}, silence_limit_s=60) as subscriber:
        # The node's clock read zero at its greeting, and each later heartbeat is staler than the last.
        greeted_ns = time.time_ns()
        for _ in range(300):
            node.streams[0].sendall(frame(0x12, bytes(8)))
            time.sleep(0.002)
            while subscriber.receive(0):
                pass
        stale_ns = time.time_ns() - greeted_ns - 100 * MS
        node.streams[0].sendall(frame(0x31, struct.pack("<HQ16sQQB", 7, 0, b"", stale_ns, stale_ns, 0)))
        assert next(subscriber.orders()).arrival is Arrival.LATE


def test_a_stale_order_is_late_though_the_traders_clock_has_just_been_set_back(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    with stand_in() as node, Subscriber(node.endpoint, start={}, silence_limit_s=60) as subscriber:
        time.sleep(0.01)
        real_ns = time.time_ns
        monkeypatch.setattr(time, "time_ns", lambda: real_ns() - 3_600_000 * MS)
        node.streams[0].sendall(frame(0x31, struct.pack("<HQ16sQQB", 7, 0, b"", 0, 0, 0)))
        assert next(subscriber.orders()).arrival is Arrival.LATE


class Falling(Venue):
    """Node 0's time follows its clock back by `FALL_MS`, to where the only other clerk's clock is."""

    def __init__(self) -> None:
        super().__init__(2)

    def start(self, node: int) -> None:
        with pytest.MonkeyPatch.context() as patch:
            if node == 1:
                (fault := self.directory / "fault").write_bytes(struct.pack("<q8x", FALL_MS * MS))
                patch.setenv("FAULT_FILE", str(fault))
            super().start(node)


def test_an_idle_publisher_of_release_0_3_is_closed_as_soon_as_the_nodes_clock_is_set_back(
    step: Callable[[int], None],
) -> None:
    """It sends terms as it connects, and does not know `steady`."""
    with Falling() as venue, closing(Connection(Target(venue.unix(0), None, PATIENCE_S))) as connection:
        connection.send(frame(0x05, struct.pack("<qBB", -1, 0, 0)) + _wire.ask_time(0))
        messages, deadline = iter(connection.receive, None), time.monotonic() + PATIENCE_S
        assert any(isinstance(it, _wire.Time) for it in messages)
        step(FALL_MS)
        with pytest.raises(ConnectionError):
            for _ in messages:
                assert time.monotonic() < deadline


def test_a_timeout_stays_as_it_is_when_the_nodes_clock_is_set_back(step: Callable[[int], None]) -> None:
    with (
        Falling() as venue,
        Publisher(venue.unix(0), silence_limit_s=PATIENCE_S) as publisher,
        closing(Connection(Target(venue.unix(0), None, PATIENCE_S))) as connection,
    ):
        messages, link = iter(connection.receive, None), publisher._link
        publisher.publish(b"before")
        connection.send(_wire.steady() + _wire.ask_time(0))
        passed_ns = next(it.time_ns for it in messages if isinstance(it, _wire.Time))
        step(FALL_MS)
        assert any(isinstance(it, _wire.Skew) and it.skew_ns < (FALL_MS + 25) * MS for it in messages)
        assert next(it.time_ns for it in messages if isinstance(it, Heartbeat)) > passed_ns
        connection.send(_wire.publish(1, b"buy", passed_ns, False, False))
        answer = next(it for it in messages if isinstance(it, _wire.Refusing | _wire.Acknowledgement))
        assert answer == _wire.Refusing(1, Refusal.EXPIRED)
        publisher.publish(b"after")
        assert publisher._link is link


def test_the_time_goes_on_when_the_only_clerks_clock_is_set_back_an_hour(step: Callable[[int], None]) -> None:
    with Venue(1) as venue, Publisher(venue.unix(0), silence_limit_s=PATIENCE_S) as publisher:
        publisher.publish(b"before")
        before_ns = time.time_ns()
        step(-HOUR_MS)
        publisher.publish(b"after")
        with Subscriber(venue.unix(0), silence_limit_s=PATIENCE_S) as subscriber:
            assert next(it for it in subscriber if isinstance(it, Heartbeat)).time_ns > before_ns


def test_a_stop_counts_while_the_time_is_ahead_of_the_clerks_clock(step: Callable[[int], None]) -> None:
    with Venue(1) as venue:
        with Publisher(venue.unix(0), silence_limit_s=PATIENCE_S) as publisher:
            publisher.publish(b"before")
        venue.kill(0)
        step(-HOUR_MS)
        time.sleep(1)
        venue.start(0)
        venue.await_ready(0)
        before_ns = time.time_ns()
        with Subscriber(venue.unix(0), silence_limit_s=PATIENCE_S) as subscriber:
            assert next(it for it in subscriber if isinstance(it, Heartbeat)).time_ns > before_ns - 500 * MS


def test_an_order_that_waited_is_late_though_the_nodes_clock_has_just_been_set_forward(
    step: Callable[[int], None],
) -> None:
    with Venue(1) as venue, Subscriber(venue.unix(0), silence_limit_s=PATIENCE_S) as subscriber:
        next(it for it in subscriber if isinstance(it, Live))
        next(it for it in subscriber if isinstance(it, Heartbeat))
        step(HOUR_MS)
        with Publisher(venue.unix(0), silence_limit_s=PATIENCE_S) as publisher:
            publisher.publish(b"quote")
        time.sleep(0.3)
        assert next(subscriber.orders()).arrival is Arrival.LATE
        beat = next(it for it in subscriber if isinstance(it, Heartbeat))
        assert beat.time_ns - time.time_ns() > 3_500_000 * MS


def test_a_first_order_is_not_taken_after_its_deadline_once_the_nodes_clock_is_set_back(
    step: Callable[[int], None],
) -> None:
    with Falling() as venue, closing(Connection(Target(venue.unix(0), None, PATIENCE_S))) as connection:
        messages = iter(connection.receive, None)
        deadline_ns = next(it.time_ns for it in messages if isinstance(it, Heartbeat))
        step(FALL_MS)
        ahead_ns, until = 0, time.monotonic() + PATIENCE_S
        while ahead_ns > FALL_MS * MS / 2:
            assert time.monotonic() < until
            asked_ns = time.time_ns()
            connection.send(_wire.ask_time(0))
            ahead_ns = next(it.time_ns for it in messages if isinstance(it, _wire.Time)) - asked_ns
        connection.send(_wire.publish(1, b"buy", deadline_ns, False, False))
        with pytest.raises(ConnectionError):
            while not isinstance(connection.receive(), _wire.Acknowledgement):
                pass
        with Publisher(venue.unix(0), silence_limit_s=PATIENCE_S) as publisher:
            publisher.publish(b"sell", id=1)


def test_a_repeat_gets_its_number_though_the_node_restarts_with_its_clock_ahead(
    step: Callable[[int], None],
) -> None:
    with Venue(1) as venue:
        with Publisher(venue.unix(0), silence_limit_s=PATIENCE_S) as publisher:
            first = publisher.publish(b"buy", id=1)
        venue.kill(0)
        step(HOUR_MS)
        venue.start(0)
        venue.await_ready(0)
        with Publisher(venue.unix(0), silence_limit_s=PATIENCE_S) as publisher:
            assert publisher.publish(b"buy", retry_of=1) == first
            with pytest.raises(Refused, match="old_id"):
                publisher.publish(b"buy", id=1)
