"""Beyond a short burst, `submit` returns before its order is written. None may be left behind."""

import math
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from secure import wait_until
from stand_in import stand_in
from venue import PATIENCE_S

import evencast

# No thread can take the interpreter from this program, which also stands for one that goes on computing.
PROGRAM = """
import os, sys, evencast
publisher = evencast.Publisher(sys.argv[1], silence_limit_s=60)
publisher.publish(b"first")
sys.setswitchinterval(100)
for number in range(int(sys.argv[2])):
    publisher.submit(b"%d" % number)
"""


@pytest.mark.parametrize(("count", "end"), [(200, "os._exit(0)"), (1000, "")])
def test_a_short_burst_is_written_at_once_and_a_long_one_before_the_program_ends(count, end):
    source = {"PYTHONPATH": str(Path(evencast.__file__).parents[1])}
    with stand_in() as node:
        words = [sys.executable, "-c", PROGRAM + end, node.endpoint, str(count)]
        subprocess.run(words, env=os.environ | source, check=True, timeout=PATIENCE_S)
        wait_until(lambda: len(node.orders) > count)
        assert [data for _, data in node.orders[1:]] == [b"%d" % it for it in range(count)]


def test_orders_that_no_caller_waits_for_need_no_tick_and_keep_their_order(monkeypatch):
    monkeypatch.setattr("evencast._publisher._SWEEP_PERIOD_S", 10**6)
    with stand_in() as node, evencast.Publisher(node.endpoint, silence_limit_s=10**6) as publisher:
        publisher._next_hand_off = math.inf

        def trade(thread):
            for burst in range(50):
                pending = [publisher.submit(bytes([thread, burst, it])) for it in range(1 + burst % 7)]
                assert pending[0].accepted() <= pending[-1].confirmed()

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(trade, range(4), timeout=PATIENCE_S))
        sent = [data for _, data in node.orders]
        assert sorted(sent, key=lambda it: it[0]) == sorted(set(sent)) and len(sent) == 4 * 197
        assert len({id for id, _ in node.orders}) == len(sent)
