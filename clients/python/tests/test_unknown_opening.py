"""A writer that is stopped after it has sent its opening, and before it has heard the outcome."""

import math
import time
from types import SimpleNamespace

import pytest
from venue import PATIENCE_S, Venue

from evencast import OpeningUnknown, Writer
from evencast._blocks import Lacking
from evencast._turns import Turns


class Deaf(Turns):
    def _handle_part(self, now, part):
        if not self.may_fence:
            super()._handle_part(now, part)


@pytest.fixture(scope="module")
def ends():
    """Of the writer that gave up, and of the one that had the name."""
    with (
        Venue(1) as venue,
        Writer("maker", venue.unix(0), lease_s=60, timeout_s=PATIENCE_S) as running,
        pytest.MonkeyPatch.context() as patch,
    ):
        clock = SimpleNamespace(sleep=time.sleep)
        clock.monotonic = lambda: math.inf if running.ended else time.monotonic()
        patch.setattr("evencast._writer.time", clock)
        patch.setattr("evencast._writer.Turns", Deaf)
        with pytest.raises(TimeoutError) as raised:
            Writer("maker", venue.unix(0), timeout_s=PATIENCE_S)
        return raised.value, running.ended


def test_it_is_told_that_the_outcome_is_unknown(ends):
    assert isinstance(ends[0], OpeningUnknown)


class Stalled(Turns):
    def _handle_part(self, now, part):
        if self.may_fence:
            self.handle(now, Lacking(part.columns.number + 1))
        else:
            super()._handle_part(now, part)


def test_so_it_is_if_its_node_cannot_read_the_block(monkeypatch):
    monkeypatch.setattr("evencast._writer.Turns", Stalled)
    with Venue(1) as venue, pytest.raises(OpeningUnknown, match="lapsed"):
        Writer("maker", venue.unix(0), timeout_s=PATIENCE_S)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="open bug 111.2")
def test_it_fences_nobody(ends):
    assert ends[1] is None
