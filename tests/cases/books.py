"""Two replicas of examples/book, at different nodes, make the same trades."""

import sys
from pathlib import Path

import evencast

from rig import block, confirm, need, ready, start, stop
from stage import forget_strays, open_venue, strand

sys.path.append(str(Path(__file__).parents[2] / "examples/book"))
from book import Book


def trades_at(n):
    book, trades = Book(), []
    with evencast.Tape(f"unix:{n}.sock", start=0) as tape:
        for it in tape:
            trades += book.apply(it)
            if any(order.data == b"end" for order in it.orders):
                return trades


def case_book_holds_no_cut_after_a_restart():
    open_venue(4), confirm(1, b"sell 10 at 99"), stop(1), start(1)
    need(ready(1) and confirm(4, b"buy 10 at 99") and confirm(4, b"end"), "confirmed orders")
    assert trades_at(2) == trades_at(3) and len(trades_at(2)) == 1


def case_book_votes_for_a_cut_it_never_held():
    open_venue(5, clerks=(3, 4, 5)), confirm(1, b"hello"), confirm(4, b"sell 10 at 99")
    strand(b"buy 10 at 99"), forget_strays(), block()
    need(confirm(1, b"buy 4 at 99") and confirm(1, b"end"), "confirmed orders")
    assert trades_at(2) == trades_at(3) and len(trades_at(2)) == 1
