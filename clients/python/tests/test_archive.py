"""An archive, read by the library and by a stock WebSocket client."""

import json
from itertools import islice

import pytest
from secure import Secure, wait_until
from test_other_interfaces import hear

from evencast import Publisher, Refusal, Refused, Rejected, Subscriber, Tape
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
