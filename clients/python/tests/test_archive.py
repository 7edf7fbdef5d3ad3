"""An archive, read by the library and by a stock WebSocket client."""

import json
import struct
import subprocess
import time
from itertools import islice

import pytest
from secure import Secure, wait_until
from stand_in import frame, stand_in
from test_other_interfaces import hear
from venue import SHIM

from evencast import Publisher, Refusal, Refused, Rejected, Subscriber, Tape, TooOld, Writer
from evencast._connection import get_page


def test_an_engine_resumes_from_an_archive_as_from_a_node() -> None:
    with Secure() as venue:
        address, reader = venue.start_archive(), venue.as_("read")
        archive = f"tls:{address}"
        with (
            Tape(venue.endpoint, **reader) as tape,
            Publisher(venue.endpoint, **venue.as_("publish")) as publisher,
        ):
            snapshot = next(iter(tape))
            for pending in [publisher.submit(bytes([it]) * 4096) for it in range(100)]:
                pending.confirmed()
            blocks = []
            while sum(len(block.orders) for block in blocks) < 100:
                blocks.append(next(iter(tape)))
        with Tape(archive, start=snapshot.number + 1, parent=snapshot.hash, **reader) as tape:
            assert list(islice(tape, len(blocks))) == blocks
        with stand_in() as short:
            first = (10**6).to_bytes(8, "little")
            short.greeting = frame(0x10, b"\1\0\1\0loopback") + frame(0x40, bytes(8)) + frame(0x42, first)
            with Tape([short.endpoint, archive], start=0, **reader) as tape:
                assert next(iter(tape)).number == 0
            # 181.13. A node that has retired the block of that time names block 0.
            with Tape([short.endpoint, archive], since_ns=blocks[0].end_ns - 1, **reader) as tape:
                assert next(iter(tape)) == blocks[0]
            with Tape([short.endpoint] * 2, start=0) as tape, pytest.raises(TooOld):
                next(iter(tape))
        with venue.stream("read", address) as socket:
            socket.send(json.dumps({"type": "tape", "from": snapshot.number}))
            assert hear(socket, "block")["hash"] == snapshot.hash
        wait_until(lambda: get_page("/health", archive, **reader)[0] == 200)

        with pytest.raises(Rejected, match="forbidden"):
            Tape(archive, **venue.as_("publish"))
        with pytest.raises(Rejected, match="tape_only"):
            Subscriber(archive, **reader)
        with Publisher(archive, **venue.as_("publish")) as publisher, pytest.raises(Refused) as refused:
            publisher.publish(b"buy")
        assert refused.value.reason is Refusal.READ_ONLY
        venue.run("token remove publish --config archive.toml")
        assert venue.run("validate --config archive.toml").startswith("valid: an archive")


def test_an_archive_shows_the_marks_that_its_node_does() -> None:
    def send(text: str, **terms: object) -> None:
        socket.send(json.dumps({"type": "terms", **terms}))
        socket.send(json.dumps({"type": "publish", "id": f"{len(text)}", "text": text}))

    venue, blocks, marks = Secure(), [], {}
    venue.set_tape(hold_ms=4000)
    with venue, venue.stream("publish") as socket, Tape(venue.endpoint, start=0, **venue.as_("read")) as tape:
        send("too late", expires_ns=time.time_ns() + 3 * 10**9)
        with Writer("maker", venue.endpoint, lease_s=60, timeout_s=60, **venue.as_("publish")) as writer:
            send("", writer={"name": "maker", "since": writer.number + 1, "lease_ms": 1000})
            send("stale", writer={"name": "maker", "number": writer.number, "turn": 1})
            while not (b"stale" in marks and any(block.lapsed for block in blocks)):
                blocks.append(next(iter(tape)))
                marks |= {order.data: order.void for order in blocks[-1].orders}
        assert (marks[b"too late"], marks[b"stale"]) == ("expired", "fenced")
        with Tape(f"tls:{venue.start_archive()}", start=0, **venue.as_("read")) as archived:
            assert list(islice(archived, len(blocks))) == blocks


@pytest.fixture
def ailing(monkeypatch, tmp_path):
    """A venue, its archive whose clock is an hour fast, and the file of that archive's faults."""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "shim.so", SHIM], check=True)
    (fault := tmp_path / "fault").write_bytes(struct.pack("<qq", 3600 * 10**9, 0))
    with Secure() as venue:
        monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "shim.so"))
        monkeypatch.setenv("FAULT_FILE", str(fault))
        yield venue, f"tls:{venue.start_archive()}", fault


def test_an_archives_health_goes_by_the_venues_time_and_fails_while_its_disk_hangs(ailing) -> None:
    venue, archive, fault = ailing
    with Tape(archive, start=0, **venue.as_("read")) as tape:
        next(iter(tape))
    sound, sync_hangs = 0, 7
    for disk, code in (sound, 200), (sync_hangs, 503), (sound, 200):
        with fault.open("r+b") as file:
            file.seek(8), file.write(struct.pack("<q", disk))
        wait_until(lambda code=code: get_page("/health", archive, **venue.as_("read"))[0] == code)
        if disk:
            status, said = venue.command("status", "metrics", api=archive)
            assert status != 0 and "DISK" in said
