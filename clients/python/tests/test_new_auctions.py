"""A standby that waits while the signers lengthen the venue's auctions."""

from concurrent.futures import ThreadPoolExecutor
from itertools import islice

from venue import PATIENCE_S, Venue

from evencast import Opening, Tape, Writer


def begin_auctions(venue):
    venue.run("venue export --editable rules.toml")
    text = (file := venue.directory / "rules.toml").read_text()
    text = text if "[tape]" in text else text.replace("[rules]", "[tape]\n[rules]")
    file.write_text(text.replace("[tape]", "[tape]\nauction_ms = 1000"))
    for step in "propose from rules.toml", "sign --key venue.toml.key", "submit":
        venue.run(f"venue {step}")


def test_a_standby_that_has_waited_through_the_change_gets_a_lease_that_fits():
    venue = Venue(1)
    venue.run("venue found")
    with venue, Tape(venue.unix(0)) as tape, ThreadPoolExecutor() as pool:
        orders = (it for block in tape for it in block.orders)
        openings = (it for it in orders if isinstance(it.writer, Opening) and it.writer.standby)
        with Writer("maker", venue.unix(0), lease_s=3, timeout_s=PATIENCE_S):
            waiting = pool.submit(Writer, "maker", venue.unix(0), standby=True, timeout_s=PATIENCE_S)
            assert next(openings).writer.lease_ms == 1000
            begin_auctions(venue)
            # An opening that is on its way at the change keeps its lease, so the name is held until later.
            assert any(it.writer.lease_ms == 3000 for it in islice(openings, 200))
        with waiting.result():
            assert next(it for it in openings if not it.void).writer.lease_ms == 3000
