"""The tape in Python and on the WebSocket, against real nodes."""

import json
import signal
import time
from contextlib import suppress

import pytest
from test_other_interfaces import hear, run, stream
from venue import PATIENCE_S, Venue

from evencast import Block, Disconnected, Publisher, Refused, Rejected, Tape


def read(tape: Tape, orders: int) -> list[Block]:
    blocks: list[Block] = []
    deadline = time.monotonic() + PATIENCE_S
    while sum(len(block.orders) for block in blocks) < orders:
        assert time.monotonic() < deadline
        if isinstance(event := tape.receive(1), Block):
            blocks.append(event)
    return blocks


def test_every_interface_reads_the_same_blocks_however_large(venue: Venue) -> None:
    orders = [b"%d " % number + b"\x01" * 4000 for number in range(400)] + [b"\xff"]
    with Publisher(venue.unix(0)) as publisher:
        numbers: dict[bytes, int] = {}
        deadline = time.monotonic() + PATIENCE_S
        # A busy host refuses part of such a burst.
        while left := [order for order in orders if order not in numbers]:
            assert time.monotonic() < deadline
            for order, receipt in [(order, publisher.submit(order)) for order in left]:
                with suppress(Refused):
                    numbers[order] = receipt.confirmed()
    with Tape(venue.unix(1), start=0) as tape:
        blocks = read(tape, len(orders))
    taped = [order for block in blocks for order in block.orders]
    assert [(it.data, it.sequence) for it in taped] == sorted(numbers.items(), key=lambda it: it[1])

    code, lines = run(venue, 2, "tape", "--json", "--from", "0", "--to", str(blocks[-1].number))
    printed = [json.loads(line) for line in lines]
    assert code == 0
    assert [(it["hash"], len(it["orders"])) for it in printed] == [(it.hash, len(it.orders)) for it in blocks]

    with stream(venue, 3) as socket:
        socket.send(json.dumps({"type": "tape", "from": 0}))
        assert hear(socket, "taping", "invalid") == {"type": "taping", "next": 0}
        for whole in printed:
            parts = [hear(socket, "block")]
            while parts[-1].get("more"):
                parts.append(hear(socket, "block"))
            assert parts[-1] | {"orders": [order for part in parts for order in part["orders"]]} == whole
        socket.send(json.dumps({"type": "tape", "from": "beginning"}))
        assert "block's number" in hear(socket, "invalid")["detail"]


def test_a_reader_is_told_of_a_lost_node_and_goes_on_from_its_empty_disk(venue: Venue) -> None:
    with Publisher(venue.unix(0)) as publisher, Tape(venue.unix(1), start=0) as tape:
        publisher.submit(b"before").confirmed()
        blocks = read(tape, 1)
        venue.kill(1)
        while not isinstance(event := tape.receive(PATIENCE_S), Disconnected):
            blocks += [event] if isinstance(event, Block) else []
        venue.wipe(1)
        venue.start(1)
        publisher.submit(b"after").confirmed()
        blocks += read(tape, 1)
    assert [block.number for block in blocks] == list(range(len(blocks)))
    assert [order.data for block in blocks for order in block.orders] == [b"before", b"after"]


def test_a_snapshot_of_another_tape_is_rejected(venue: Venue) -> None:
    with Tape(venue.unix(0), start=1, parent="00" * 32) as tape, pytest.raises(Rejected):
        read(tape, 1)


def test_a_reader_from_now_is_given_no_old_block_by_a_node_that_has_just_started(venue: Venue) -> None:
    with Tape(venue.unix(0), start=8) as tape:
        next(iter(tape))
    venue.kill(3)
    venue.wipe(3)
    for peer in 0, 1, 2:
        venue.processes[peer].send_signal(signal.SIGSTOP)
    venue.start(3)
    with stream(venue, 3) as socket:
        socket.send(json.dumps({"type": "tape"}))
        while not hear(socket, "health")["cut_off"]:
            pass
        for peer in 0, 1, 2:
            venue.processes[peer].send_signal(signal.SIGCONT)
        assert hear(socket, "block")["number"] > 4


def test_nor_by_one_that_has_just_been_paused(venue: Venue) -> None:
    with stream(venue, 3) as socket, Tape(venue.unix(0)) as tape:
        venue.processes[3].send_signal(signal.SIGSTOP)
        until_ns = time.time_ns() + 3 * 10**9
        missed = next(it for it in tape if isinstance(it, Block) and it.end_ns > until_ns)
        socket.send(json.dumps({"type": "tape"}))
        venue.processes[3].send_signal(signal.SIGCONT)
        assert hear(socket, "block")["number"] > missed.number


def test_no_columns_are_over_the_limit_of_a_stock_websocket_client() -> None:
    venue = Venue(1)
    # An auction puts many orders in one block.
    venue.set_tape(auction_ms=1000)
    with venue, Publisher(venue.unix(0)) as publisher, stream(venue, 0) as socket:
        for order in [publisher.submit(bytes(4096), expires_in_s=60) for _ in range(100)]:
            order.confirmed()
        socket.send(json.dumps({"type": "columns"}))
        socket.send(json.dumps({"type": "tape", "from": 0}))
        orders = 0
        while orders < 100:
            orders += len(hear(socket, "columns")["id"])
