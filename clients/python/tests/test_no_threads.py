"""The library reconnects in a process that can start no more threads."""

import threading

import pytest
from stand_in import order, stand_in

import evencast


@pytest.fixture(
    autouse=True, params=["can't start new thread", "can't create new thread at interpreter shutdown"]
)
def no_thread_to_connect_on(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    start = threading.Thread.start

    def refuse(thread: threading.Thread) -> None:
        if thread.name == "evencast-connect":
            raise RuntimeError(request.param)
        start(thread)

    monkeypatch.setattr(threading.Thread, "start", refuse)


def test_a_publisher_reconnects() -> None:
    with stand_in() as node, evencast.Publisher(node.endpoint, silence_limit_s=60) as publisher:
        node.cut()
        publisher.publish(b"cancel")
        assert [data for _, data in node.orders] == [b"cancel"]


def test_a_subscriber_reconnects() -> None:
    with stand_in() as node, evencast.Subscriber(node.endpoint, start={}, silence_limit_s=60) as subscriber:
        node.cut()
        node.feed.append((1, order(0, 9)))
        assert next(subscriber.orders()).id == 9
