import os
import random
import subprocess
import sys
from pathlib import Path

import evencast

from book import Replica, Trade, match


def order(publisher, sequence, instant_ns, text):
    return evencast.Order(publisher, sequence, 0, instant_ns, 0, evencast.Arrival.ON_TIME, text.encode())


def test_the_best_price_and_then_the_earliest_order_fills_first():
    texts = [
        "sell 5 at 101",
        "sell 5 at 100",
        "sell 5 at 100",
        "hello",
        "buy 12 at 101",
        "buy 1 at 99",
        "sell 2 at 98",
    ]
    trades = match(order(0, place, place, text) for place, text in enumerate(texts))
    fills = [(1, 4, 100, 5), (2, 4, 100, 5), (0, 4, 101, 2), (5, 6, 99, 1)]
    assert trades == [Trade((0, maker), (0, taker), price, size) for maker, taker, price, size in fills]


def test_replicas_agree_whatever_they_saw_first_or_saw_abandoned():
    draw = random.Random(1)

    def text():
        return f"{draw.choice(['buy', 'sell'])} {draw.randint(1, 9)} at {draw.randint(98, 102)}"

    streams = [
        [order(p, n, draw.randrange(n * 10, n * 10 + 30), text()) for n in range(50)] for p in range(3)
    ]
    first, second = Replica(), Replica()
    for event in [*streams[0], *streams[1], *streams[2]]:
        first.handle(event)
    lost = [order(2, 0, 0, "buy 99 at 200"), evencast.Abandoned(2, 0, 1)]
    for event in [*lost, *streams[2], *streams[1], *streams[0]]:
        second.handle(event)
    cut = {0: 50, 1: 40, 2: 50}
    assert first.trades(cut) == second.trades(cut) != []
    assert first.has(cut)
    assert not first.has({0: 51})


def test_a_replica_holds_a_cut_only_where_its_own_stream_has_stood():
    replica = Replica()
    for event in [order(1, 10, 0, "hello"), evencast.Restart(1, 500)]:
        replica.handle(event)
    assert [replica.has({1: end}) for end in (0, 11, 12, 500, 501)] == [True, True, False, True, False]
    for event in [evencast.Abandoned(1, 11, 500), evencast.Restart(1, 900), order(1, 900, 0, "later")]:
        replica.handle(event)
    assert [replica.has({1: end}) for end in (11, 12, 500, 901)] == [True, False, False, True]


def test_four_replicas_converge_under_faults():
    script = Path(__file__).with_name("converge.py")
    subprocess.run(
        [sys.executable, script, "--evencast", os.environ["EVENCAST_BIN"], "--orders", "1500"], check=True
    )
