import os
import random
import subprocess
import sys
from pathlib import Path

import evencast

from book import Book, Trade


def block(number, texts, first=0):
    ids = range(first, first + len(texts))
    orders = [
        evencast.TapeOrder(0, first + place, id, 0, 0, False, text.encode())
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


def test_four_replicas_converge_under_faults():
    script = Path(__file__).with_name("converge.py")
    subprocess.run(
        [sys.executable, script, "--evencast", os.environ["EVENCAST_BIN"], "--orders", "1500"], check=True
    )
