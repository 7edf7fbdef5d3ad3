"""A stock WebSocket client and the two commands, against real nodes."""

import json
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest
from venue import PATIENCE_S, Venue
from websockets.exceptions import ConnectionClosed, InvalidStatus
from websockets.sync.client import ClientConnection, connect
from websockets.typing import Origin

from evencast import Rejected, Subscriber


def stream(venue: Venue, node: int, origin: Origin | None = None) -> ClientConnection:
    return connect(f"ws://{venue.tcp(node)}/v1/stream", origin=origin, proxy=None)


def hear(socket: ClientConnection, *types: str) -> dict[str, Any]:
    while True:
        message: dict[str, Any] = json.loads(socket.recv(PATIENCE_S))
        if message["type"] in types:
            return message


def run(venue: Venue, node: int, *arguments: str, lines: str = "") -> tuple[int, list[str]]:
    command = [str(venue.binary), *arguments, "--api", venue.unix(node)]
    done = subprocess.run(command, input=lines, capture_output=True, text=True, timeout=PATIENCE_S)
    return done.returncode, done.stdout.splitlines()


def test_a_stock_websocket_client_trades(venue: Venue) -> None:
    with stream(venue, 0) as publisher, stream(venue, 1) as subscriber:
        subscriber.send(json.dumps({"type": "subscribe"}))
        hear(subscriber, "subscribed")
        assert publisher.ping().wait(PATIENCE_S)
        publisher.send(["{", '"type": "publish", "id": "2a", "text": "buy 10 at 99"}'])
        confirmed = hear(publisher, "confirmed", "refused", "invalid")
        order = hear(subscriber, "order")
        assert confirmed == {"type": "confirmed", "id": f"{42:032x}", "sequence": order["sequence"]}
        assert (order["publisher"], order["id"], order["text"]) == (
            venue.ids[0],
            f"{42:032x}",
            "buy 10 at 99",
        )
        hear(subscriber, "heartbeat")
    with pytest.raises(InvalidStatus):
        stream(venue, 0, Origin("https://shop.example"))


def resume(venue: Venue, cursor: Path, count: int) -> list[str]:
    """The texts of the next orders."""
    output = cursor.with_suffix(".jsonl")
    words = ["subscribe", "--from=beginning", f"--cursor={cursor}", f"--output={output}", f"--count={count}"]
    assert run(venue, 1, *words) == (0, [])
    events = list(map(json.loads, output.read_text().splitlines()))
    output.unlink()
    return [it["text"] for it in events if it["type"] == "order"]


def test_the_commands_publish_and_resume(venue: Venue, tmp_path: Path) -> None:
    status, outcomes = run(venue, 0, "publish", "--json", lines="one\r\ntwo\x1b[2J\n\nthree\n")
    assert (status, [json.loads(line)["type"] for line in outcomes]) == (0, ["confirmed"] * 3)
    plain = run(venue, 1, "subscribe", "--from", "beginning", "--count", "2")[1]
    assert [line.split()[-1] for line in plain] == ["one", "two\\u{1b}[2J"]
    texts = [resume(venue, tmp_path / "cursor.json", count) for count in (2, 1)]
    assert texts == [["one", "two\x1b[2J"], ["three"]]
    assert run(venue, 0, "publish", "x" * 4097)[0] == 1


def test_the_command_and_the_library_resume_from_each_others_cursors(venue: Venue, tmp_path: Path) -> None:
    path = tmp_path / "cursor.json"
    with Subscriber(venue.unix(1)) as subscriber:
        # Bare positions.
        path.write_text(json.dumps({"cursor": subscriber.cursor, "version": 1}))
    assert run(venue, 0, "publish", lines="a\nb\nc\n")[0] == 0
    assert resume(venue, path, 1) == ["a"]
    with Subscriber(venue.unix(2), start=json.loads(path.read_text())) as subscriber:
        assert next(subscriber.orders()).data == b"b"
        path.write_text(json.dumps(subscriber.save()))
    assert resume(venue, path, 1) == ["c"]


def test_every_interface_is_refused_a_position_in_another_history(venue: Venue, tmp_path: Path) -> None:
    with Subscriber(venue.unix(1)) as subscriber:
        assert run(venue, 0, "publish", "buy")[0] == 0
        order, saved = next(subscriber.orders()), subscriber.save()
    assert order.batch and json.dumps(saved).count(order.batch.hex()) == 1
    # As release 0.4.0 saved it. Any later cursor knows where to go back to.
    saved["memory"][str(order.publisher)].pop("confirmed", None)
    (path := tmp_path / "cursor.json").write_text(json.dumps(saved).replace(order.batch.hex(), "0" * 32))
    with (
        Subscriber(venue.unix(1), start=json.loads(path.read_text())) as subscriber,
        pytest.raises(Rejected, match="diverged"),
    ):
        next(subscriber.orders())
    output = tmp_path / "orders.jsonl"
    assert run(venue, 1, "subscribe", f"--cursor={path}", f"--output={output}", "--until-live") == (1, [])
    assert '"type":"order"' not in output.read_text()

    for name, batch, answer in [
        (saved["venue"], order.batch.hex(), {"type": "live"}),
        (saved["venue"], "0" * 32, {"type": "closed", "reason": "diverged", "publisher": order.publisher}),
        ("staging", order.batch.hex(), {"type": "closed", "reason": "other_venue"}),
    ]:
        with stream(venue, 1) as socket:
            last = {order.publisher: {"sequence": order.sequence, "batch": batch}}
            socket.send(json.dumps({"type": "history", "venue": name, "last": last}))
            with suppress(ConnectionClosed):
                socket.send(json.dumps({"type": "subscribe", "cursor": saved["cursor"]}))
            assert hear(socket, "live", "closed", "invalid") == answer


def test_subscribe_ends_with_its_reader_though_the_venue_is_quiet(venue: Venue) -> None:
    command = [str(venue.binary), "subscribe", "--json", "--api", venue.unix(0)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout and any(b'"live"' in line for line in process.stdout)
            process.stdout.close()
            assert process.wait(PATIENCE_S) == 0
        finally:
            process.kill()
