"""Orders that expire, in Python, on the WebSocket and by the commands, against real nodes."""

import json
import time

import pytest
from test_other_interfaces import hear, run, stream
from test_tape import read
from venue import PATIENCE_S, Venue

import evencast
from evencast import Expired, NotSent, Order, Publisher, Subscriber, Tape

HOLD_S = 4
# A busy node still takes the order in this time, and no order can have its place so soon.
TOO_SOON_S = 3


@pytest.fixture
def slow_venue():
    venue = Venue(4)
    file = venue.directory / "venue.toml"
    file.write_text(file.read_text().replace("[rules]", f"[tape]\nhold_ms = {HOLD_S * 1000}\n\n[rules]"))
    with venue:
        yield venue


def test_an_order_whose_place_is_after_its_expiry_is_void_in_every_interface(slow_venue):
    venue = slow_venue
    with (
        Subscriber(venue.unix(1)) as subscriber,
        Publisher(venue.unix(0)) as publisher,
        stream(venue, 0) as socket,
    ):
        receipts = [
            publisher.submit(data, expires_in_s=span_s)
            for data, span_s in [(b"stale", TOO_SOON_S), (b"fresh", 600), (b"plain", None)]
        ]
        numbers = [it.accepted() for it in receipts]
        with pytest.raises(NotSent):
            publisher.publish(b"never", expires_in_s=0)
        expires_ns = time.time_ns() + TOO_SOON_S * 10**9
        for id, text, time_ns in [("1", "past", 5), ("2", "socket", expires_ns)]:
            socket.send(json.dumps({"type": "terms", "expires_ns": time_ns}))
            socket.send(json.dumps({"type": "publish", "id": id, "text": text}))
        assert hear(socket, "refused", "accepted")["reason"] == "expired"
        hear(socket, "accepted")
        code, [line] = run(venue, 0, "publish", "--json", "--expires-in", str(TOO_SOON_S), "command")
        assert (code, json.loads(line)["type"]) == (1, "expired")
        assert hear(socket, "expired", "confirmed")["type"] == "expired"
        with pytest.raises(Expired):
            receipts[0].confirmed()
        assert [it.confirmed() for it in receipts[1:]] == numbers[1:]
        live = []
        while len(live) < 5:
            live += [event] if isinstance(event := subscriber.receive(PATIENCE_S), Order) else []

    expected = [(b"stale", True), (b"fresh", False), (b"plain", False), (b"socket", True), (b"command", True)]
    assert [(it.data, it.expired) for it in live] == expected
    assert [it.expires_ns for it in live[2:4]] == [None, expires_ns]
    for node in range(4):
        with Tape(venue.unix(node), start=0) as tape:
            taped = [order for block in read(tape, 5) for order in block.orders]
        assert [(it.data, it.void == "expired") for it in taped] == expected
        assert [it.expires_ns for it in taped] == [it.expires_ns for it in live]
    for command in ["tape --from 0 --count 5", "subscribe --from beginning --until-live"]:
        _, lines = run(venue, 2, *command.split())
        assert [line.split()[3] == "expired" for line in lines] == [is_void for _, is_void in expected]
    batch = evencast.fetch_batch(venue.ids[0], live[3].sequence, venue.unix(2))
    assert evencast.verify_batch(batch, venue.directory / "venue.toml").orders[0].expires_ns == expires_ns

    with Publisher(venue.unix(0)) as publisher:
        held_up = publisher.submit(b"held up", expires_in_s=TOO_SOON_S, timeout_s=60)
        held_up.accepted()
        venue.kill(0)
        time.sleep(TOO_SOON_S)
        venue.start(0)
        with pytest.raises(Expired):
            held_up.confirmed()
        publisher.wait_ready(PATIENCE_S)
        assert publisher.publish(b"fresh", retry_of=receipts[1].id, expires_in_s=0) == numbers[1]
        with pytest.raises(Expired):
            publisher.publish(b"stale", retry_of=receipts[0].id, expires_in_s=600)
        with pytest.raises(Expired):
            publisher.publish(b"stale", retry_of=receipts[0].id)
        with pytest.raises(Expired):
            publisher.publish(b"stale", id=receipts[0].id)
