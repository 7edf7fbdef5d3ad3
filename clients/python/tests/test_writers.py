"""Writers and several endpoints, in Python, on the WebSocket and by the commands, against real nodes."""

import json
import os
import signal
import subprocess
import time

import pytest
from test_other_interfaces import hear, run, stream
from venue import PATIENCE_S, Venue

import evencast
from evencast import Block, Fenced, Lapse, Publisher, Subscriber, Tape, Turn, Writer

# No stall of a busy machine outlasts it.
LONG = {"lease_s": 60, "timeout_s": PATIENCE_S}


@pytest.fixture
def venue():
    """Nodes 0 and 1 are one firm."""
    venue = Venue(4, rules={"max_orders_per_s": 2000})
    venue.name_firm(0, 1)
    with venue:
        yield venue


def blocks_until(venue, node, data):
    blocks, deadline = [], time.monotonic() + PATIENCE_S
    with Tape(venue.unix(node), start=0) as tape:
        while not (blocks and any(order.data == data and not order.void for order in blocks[-1].orders)):
            assert time.monotonic() < deadline
            blocks += [event] if isinstance(event := tape.receive(1), Block) else []
    return blocks


def standing(blocks):
    return [order for block in blocks for order in block.orders if order.data and not order.void]


def test_quotes_that_were_held_up_do_not_follow_the_next_writers_cancel(venue):
    with Writer("maker", venue.unix(0), **LONG) as old, Writer("maker", venue.unix(2), **LONG) as stranger:
        sequence = old.publish(b"quote")
        venue.processes[0].send_signal(signal.SIGSTOP)
        os.waitpid(venue.processes[0].pid, os.WUNTRACED)
        stale = old.submit(b"stale", timeout_s=60)
        with Writer("maker", [venue.unix(0), venue.unix(1)], **LONG) as new:
            new.publish(b"cancel all")
            venue.processes[0].send_signal(signal.SIGCONT)
            for outcome in stale.confirmed, lambda: old.publish(b"later"):
                with pytest.raises(Fenced, match="opened again"):
                    outcome()
            assert (new.firm, new.ended) == (old.firm, None) and new.number > old.number
        stranger.publish(b"last")
    assert [it.data for it in standing(blocks_until(venue, 3, b"last"))] == [b"quote", b"cancel all", b"last"]
    batch = evencast.fetch_batch(venue.ids[0], sequence, venue.unix(2))
    signed = evencast.verify_batch(batch, venue.directory / "venue.toml").orders
    assert [(it.writer.name, it.writer.number) for it in signed if it.data] == [("maker", old.number)]
    with pytest.raises(TimeoutError):
        Writer("maker", venue.unix(1), standby=True, timeout_s=1)
    code, [line] = run(
        venue, 1, "publish", "--writer", "maker", "--standby", "--expires-in", "1", lines="old\n"
    )
    assert code == 1 and "not sent" in line


def test_a_retry_is_not_published_again_by_another_of_its_endpoints(venue):
    assert run(venue, 0, "publish", "--id", "7", "once")[0] == 0
    venue.kill(0)
    nodes = f"{venue.unix(0)},{venue.unix(1)}"
    with Publisher(nodes) as publisher, pytest.raises(evencast.OutcomeUnknown):
        publisher.publish(b"once", retry_of=7, timeout_s=3)
    retry = [venue.binary, "publish", "--retry", "7", "once", "--timeout", "3", "--api", nodes]
    assert subprocess.run(retry).returncode == 3
    assert run(venue, 1, "publish", "last")[0] == 0
    assert [it.data for it in standing(blocks_until(venue, 1, b"last"))] == [b"once", b"last"]


def test_a_standby_takes_over_once_the_tape_states_the_lapse(venue):
    command = [venue.binary, "publish", "--writer", "maker", "--lease", "5", "--json", "--api", venue.unix(0)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as primary:
        primary.stdin.write(b"quote\n")
        assert json.loads(primary.stdout.readline())["type"] == "confirmed"
        primary.kill()
    assert run(venue, 1, "publish", "--writer", "maker", "--standby", "--lease", "60", "next")[0] == 0
    blocks = blocks_until(venue, 2, b"next")
    first, second = standing(blocks)
    [lapse] = [block for block in blocks if block.lapsed]
    assert lapse.lapsed == [Lapse(venue.ids[0], "maker", first.writer.number)]
    assert lapse.end_ns > first.time_ns + 5 * 10**9 and second.writer.number >= lapse.number
    _, lines = run(venue, 3, "tape", "--from", "0", "--count", "2")
    assert [line.split()[-1] for line in lines] == ["quote", "maker", "next"]
    _, lines = run(venue, 2, "subscribe", "--from", "beginning", "--count", "2")
    assert sorted(line.split()[-1] for line in lines) == ["next", "quote"]


def test_a_stock_websocket_client_is_a_writer(venue):
    def send(text, **tag):
        socket.send(json.dumps({"type": "terms", "writer": {"name": "maker", **tag}}))
        socket.send(json.dumps({"type": "publish", "id": "1", "text": text}))

    def outcome():
        while not (block := hear(socket, "block", "refused", "confirmed"))["orders"]:
            pass
        return block["number"], block["orders"][0].get("void")

    with stream(venue, 1) as socket:
        socket.send(json.dumps({"type": "writer", "name": "maker"}))
        assert hear(socket, "firm", "invalid")["firm"] == venue.ids[0]
        send("", since=hear(socket, "taping")["next"], lease_ms=60_000)
        number, void = outcome()
        assert void is None
        for turn, expected in [(1, None), (1, "repeat"), (3, "out_of_turn"), (2, None)]:
            send(f"turn {turn}", number=number, turn=turn)
            assert outcome()[1] == expected
        send("no turn", number=number)
        assert "`turn`" in hear(socket, "invalid")["detail"]
        hear(socket, "refused")
        with Writer("maker", venue.unix(0), **LONG) as writer:
            send("stale", number=number, turn=3)
            while not any(it["text"] == "stale" for it in hear(socket, "block", "refused")["orders"]):
                pass
            writer.publish(b"last")
    [stale] = [it for block in blocks_until(venue, 2, b"last") for it in block.orders if it.data == b"stale"]
    assert (stale.void, stale.writer) == ("fenced", Turn("maker", number, 3))


def test_columns_say_all_that_a_blocks_orders_do(venue):
    with Writer("maker", venue.unix(0), **LONG) as writer, Publisher(venue.unix(0)) as publisher:
        writer.submit(b"quote", expires_in_s=60)
        for data in [b"\xff", b"", *[b"x" * 4000] * 100]:
            publisher.submit(data)
    assert run(venue, 0, "publish", "last")[0] == 0
    blocks = blocks_until(venue, 0, b"last")
    with Tape(venue.unix(0), start=0) as tape:
        assert [it.block() for _, it in zip(blocks, tape.columns(), strict=False)] == blocks
    with stream(venue, 0) as rows, stream(venue, 0) as columns:
        columns.send(json.dumps({"type": "columns"}))
        for socket in rows, columns:
            socket.send(json.dumps({"type": "tape", "from": 0}))
        orders, names = [], ["publisher", "sequence", "id", "instant_ns", "time_ns", "late", "text", "firm"]
        while not any(it.get("text") == "last" for it in orders):
            orders, told = hear(rows, "block")["orders"], hear(columns, "columns")
            plain = [{name: told[name][at] for name in names} for at in range(len(told["text"]))]
            assert [told["whole"].get(str(at), it) for at, it in enumerate(plain)] == orders


def test_no_node_takes_a_writers_order_after_a_timeout_of_under_a_second(venue):
    with Writer("maker", venue.unix(0), silence_limit_s=PATIENCE_S, **LONG) as writer:
        venue.processes[0].send_signal(signal.SIGSTOP)
        os.waitpid(venue.processes[0].pid, os.WUNTRACED)
        with pytest.raises((evencast.OutcomeUnknown, evencast.NotSent)):
            writer.publish(b"late", timeout_s=0.3)
        venue.processes[0].send_signal(signal.SIGCONT)
        writer.publish(b"next", timeout_s=60)
    assert [order.data for order in standing(blocks_until(venue, 2, b"next"))] == [b"next"]


def test_a_cursor_learns_which_of_a_writers_orders_are_final_and_writers_have_marks_of_their_own(venue):
    ids = []
    for _ in range(3):
        with Writer("maker", venue.unix(0), **LONG) as writer:
            (order := writer.submit(b"buy", timeout_s=60)).confirmed()
            ids.append(order.id)
    with Publisher(venue.unix(0)) as publisher:
        publisher.publish(b"end", timeout_s=60)
    with Subscriber(venue.unix(0), start="beginning") as subscriber:
        assert any(order.data == b"end" for order in subscriber.orders())
        assert any(isinstance(event, evencast.Live) for event in subscriber)
        saved = subscriber.save(brief=True)
    assert "unconfirmed" not in saved
    marks = [it["mark"] for it in saved["writers"][str(venue.ids[0])]]
    assert marks == [id >> 40 & 0xFF_FFFF for id in ids] and len(set(marks)) > 1


def test_the_command_takes_a_copy_of_a_handled_line_for_a_repeat(venue):
    with stream(venue, 0) as socket:
        for id in ["713ec1d7412", "713ec1d7412", "2"]:
            writer = {"writer": {"name": "m", "number": 1, "turn": 1}} if id != "2" else {}
            socket.send(json.dumps({"type": "terms", **writer}))
            socket.send(json.dumps({"type": "publish", "id": id, "text": "buy 10" if writer else "end"}))
        hear(socket, "confirmed")
    cursor, handled = venue.directory / "cursor", venue.directory / "handled"
    command = f"subscribe --from beginning --until-live --cursor {cursor} --after {handled} --json".split()
    handled.write_text(next(it for it in run(venue, 0, *command)[1] if "buy 10" in it) + "\n")
    orders = [it for it in map(json.loads, run(venue, 0, *command)[1]) if it["type"] == "order"]
    assert [(it["text"], "repeat" in it) for it in orders] == [("buy 10", True), ("end", False)]


def test_a_writer_from_a_longer_tape_is_told_that_no_block_will_come(venue):
    with stream(venue, 0) as socket:
        socket.send(json.dumps({"type": "writer", "name": "m", "firm": venue.ids[0], "from": 10**9}))
        assert any(hear(socket, "too_old", "heartbeat")["type"] == "too_old" for _ in range(120))


def test_a_pipes_quotes_age_while_they_wait_for_the_rate(venue):
    words = [venue.binary, "publish", "--api", venue.unix(0), "--json", "--rate=2", "--expires-in=1"]
    told = subprocess.run(words, input=b"quote\n" * 20, capture_output=True).stdout.splitlines()
    assert [json.loads(line)["type"] for line in told[10:]] == ["not_sent"] * 10
