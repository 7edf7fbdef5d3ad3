import itertools
import os
import random
import subprocess
import sys
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import evencast

from book import Book, Trade, next_blocks


def block(number, texts, first=0, is_a_tie=False):
    ids = range(first, first + len(texts))
    orders = [
        evencast.TapeOrder(0, first + place, id, 0, 0 if is_a_tie else id, False, text.encode())
        for place, (id, text) in enumerate(zip(ids, texts, strict=True))
    ]
    return evencast.Block(number, number * 10**9, f"{number + 1:064x}", f"{number:064x}", 0, orders)


def test_the_best_price_and_then_the_earliest_order_fills_first():
    sells = ["sell 5 at 101", "sell 5 at 100", "sell 5 at 100"]
    trades = Book().apply(block(0, [*sells, "hello", "buy 12 at 101", "buy 1 at 99", "sell 2 at 98"]))
    fills = [(1, 4, 100, 5), (2, 4, 100, 5), (0, 4, 101, 2), (5, 6, 99, 1)]
    assert trades == [
        Trade(0, f"0:{maker}", f"0:{taker}", price, size) for maker, taker, price, size in fills
    ]


def test_the_lot_that_orders_a_tie_changes_no_trade():
    tie = block(1, ["buy 6 at 102", "buy 3 at 102", "buy 2 at 104", "sell 1 at 101"], first=1, is_a_tie=True)
    fills = [(0, 3, 100, 2), (0, 1, 100, 2), (0, 2, 100, 1), (4, 2, 101, 1)]
    for lot in itertools.permutations(tie.orders):
        book, tie.orders = Book(), list(lot)
        book.apply(block(0, ["sell 5 at 100"]))
        assert book.apply(tie) == [Trade(1, f"0:{it[0]}", f"0:{it[1]}", *it[2:]) for it in fills]


def test_a_member_that_joins_a_firm_can_still_cancel():
    book, before, after = Book(), block(0, ["sell 1 at 97"]), block(1, ["cancel all"], first=1)
    before.orders[0].firm, after.orders[0].firm = 0, 7
    before.changes.append(evencast.MemberChange(0, evencast.ChangeKind.REGROUPED, 7))
    book.apply(before), book.apply(after)
    assert not book.asks


def test_two_replicas_may_save_to_the_same_places(tmp_path):
    (folder := tmp_path / "snapshots").mkdir()
    (dead := folder / "book.0123456789abcdef.draft").touch()
    os.utime(dead, (0, 0))

    def replica(_):
        for number in range(100):
            (book := Book(number)).save(tmp_path / "book.json")
            evencast.Snapshot("book", number, "0" * 64, book.to_bytes()).keep(folder)

    with ThreadPoolExecutor() as pool:
        list(pool.map(replica, range(2)))
    assert Book.load(tmp_path / "book.json").next_block
    assert {it.suffix.partition("@")[0] for it in folder.iterdir()} == {".book"}


def test_a_book_goes_on_from_a_snapshot_as_if_it_had_never_stopped(tmp_path):
    draw, steady, path = random.Random(1), Book(), tmp_path / "book.json"
    for number in range(30):
        texts = [
            f"{draw.choice(['buy', 'sell'])} {draw.randint(1, 9)} at {draw.randint(98, 102)}"
            for _ in range(20)
        ]
        restarted, next_block = Book.load(path), block(number, texts, first=20 * number)
        assert restarted.apply(next_block) == steady.apply(next_block) != []
        restarted.save(path)
    assert Book.load(path) == steady


def test_a_snapshot_of_the_last_release_opens():
    book = Book()
    book.apply(block(0, ["sell 5 at 100"]))
    assert Book.from_bytes(book.to_bytes()[:-1] + b', "ids": {"0:0": 0}}') == book


def test_void_orders_do_not_trade_and_a_lapse_cancels_only_that_writers_quotes():
    book, quotes = (
        Book(),
        block(0, ["sell 1 at 97", "sell 1 at 98", "sell 1 at 99", "sell 1 at 100", "cancel all"]),
    )
    for order, firm in zip(quotes.orders, [1, 2, 3, 4, 3], strict=True):
        order.firm, order.writer = firm, evencast.Turn("maker", 0, 1)
    quotes.orders[0].void = evencast.Void.FENCED
    book.apply(quotes)
    taking = block(1, ["buy 9 at 100"], first=5)
    taking.lapsed.append(evencast.Lapse(2, "maker", 0))
    assert book.apply(taking) == [Trade(1, "0:3", "0:5", 100, 1)]


def test_a_firm_cancels_through_any_of_its_nodes_and_a_removed_member_leaves_no_orders():
    book, orders = Book(), block(0, ["sell 1 at 97", "sell 1 at 98", "sell 1 at 99", "cancel all"])
    for order, seat in zip(orders.orders, [(1, 1), (3, 3), (4, 4), (2, 1)], strict=True):
        order.publisher, order.firm = seat
    orders.changes.append(evencast.MemberChange(3, evencast.ChangeKind.REMOVED, 3))
    book.apply(orders)
    assert book.apply(block(1, ["buy 9 at 100"], first=5)) == [Trade(1, "4:2", "0:5", 99, 1)]


def test_a_book_reads_from_the_archive_what_its_node_has_retired(monkeypatch):
    @contextmanager
    def tape(api, start, parent, credential):
        if api == "node" and start < 3:
            raise evencast.TooOld(3)
        yield (block(number, [credential]) for number in itertools.count(start))

    monkeypatch.setattr(evencast, "Tape", tape)
    book, tokens = Book(), []
    options = Namespace(api="node", credential="own", archive="archive", archive_credential="other")
    for it in itertools.islice(next_blocks(book, options), 5):
        book.apply(it), tokens.append(it.orders[0].data)
    assert (book.next_block, tokens) == (5, [b"other"] * 3 + [b"own"] * 2)


def test_four_replicas_converge_under_faults():
    script = Path(__file__).with_name("converge.py")
    subprocess.run(
        [sys.executable, script, "--evencast", os.environ["EVENCAST_BIN"], "--orders", "1500"], check=True
    )
