"""A writer's turns, with no socket and no clock. The Rust library's `writer_tests.rs` has the same cases."""

import multiprocessing
from contextlib import closing
from types import SimpleNamespace

import pytest
from venue import PATIENCE_S

from evencast import Block, Heartbeat, Opening, Pending, Refusal, _wire
from evencast._blocks import Part, Taping
from evencast._connection import Target
from evencast._turns import Turns
from evencast._understudy import Understudy, _renew


class Desk:
    def __init__(self, monkeypatch):
        monkeypatch.setattr(_wire, "publish", self.note)
        monkeypatch.setattr("evencast._conditions.encode", lambda _, tag: tag)
        self.turns = Turns(1, Opening("m", 0, 1000, False), has_other_nodes=False, new_id=lambda: 99)
        self.now, self.block, self.sent = 0, 5, []
        self.hear(Heartbeat(0), _wire.Firm(1, 0), Taping(5))
        self.tape(self.sent_after(0) + self.sent_after(0))

    def note(self, id, data, *terms):
        self.sent.append(
            SimpleNamespace(id=id, data=data, writer=terms[-1], void=None, publisher=1, sequence=0)
        )
        return b""

    def hear(self, *messages):
        for message in messages:
            self.turns.handle(self.now, message)

    def tape(self, orders):
        block = Block(self.block, 0, str(self.block + 1), str(self.block), 0, orders)
        self.block += 1
        self.hear(Part(SimpleNamespace(block=lambda: block), False))

    def add(self, timeout_s=30):
        self.turns.add(order := Pending(7, b"buy", is_retry=False, now=self.now, timeout_s=timeout_s))
        return order

    def sent_after(self, seconds):
        self.now, self.sent = self.now + seconds, []
        self.turns.take_frames(self.now)
        return self.sent


@pytest.fixture
def desk(monkeypatch):
    return Desk(monkeypatch)


def test_a_stale_orders_turn_is_sent_empty_and_under_another_id(desk):
    order = desk.add(timeout_s=1)
    desk.sent_after(0)
    desk.hear(_wire.Refusing(7, Refusal.EXPIRED))
    again = desk.sent_after(1)[0]
    assert (again.writer.turn, again.data) == (1, b"") and again.id != 7
    desk.tape([again])
    assert order.done() and not desk.turns.ended


def test_a_refused_renewal_that_the_tape_has_settled_makes_it_skip_no_turn(desk):
    [renewal] = desk.sent_after(1)
    desk.add()
    assert len(desk.sent_after(1) + desk.sent_after(1)) == 2
    desk.tape([renewal])
    desk.hear(_wire.Refusing(renewal.id, Refusal.OVERLOADED))
    assert desk.sent_after(1)[0].writer.turn == 2


def test_an_order_is_accepted_before_it_is_on_the_tape(desk):
    order = desk.add()
    desk.sent_after(0)
    desk.hear(_wire.Acknowledgement(7, 40, False))
    assert (order._sequence, order.done()) == (40, False)


def test_it_ends_at_a_block_that_does_not_follow_the_last(desk):
    desk.block = 99
    desk.tape([])
    assert desk.turns.ended


def test_a_backlog_gets_through_to_a_far_node(desk):
    flying = []
    for tick in range(400):
        desk.now += 0.01
        desk.turns.add(Pending(tick, b"buy", is_retry=False, now=desk.now, timeout_s=1))
        if tick >= 100 and tick % 30 == 0:
            for at, id in enumerate(flying):
                desk.hear(_wire.Refusing(id, Refusal.OUT_OF_TURN if at else Refusal.EXPIRED))
            flying = [it.id for it in desk.sent_after(0) if it.data]
            if flying[0] + 100 >= tick + 30:
                return
    pytest.fail("each try began with an order that came too late")


def test_an_understudys_renewals_take_no_orders_turn(desk):
    link = SimpleNamespace(read=lambda _: None, send=lambda: None, messages=[], output=b"")

    def renewed(sent):
        desk.turns.note_awake()
        desk.sent = []
        _renew(link, desk.turns.understudy._board, "m", sent)
        return desk.sent

    first, [its_copy] = desk.add(), desk.sent_after(0)
    renewals = renewed(0) + renewed(2)
    assert [it.writer.turn for it in (its_copy, *renewals)] == [1, 2, 3]
    desk.tape([its_copy, renewals[0]])
    second, sent = desk.add(), desk.sent_after(0)
    assert [(it.writer.turn, it.data) for it in sent] == [(3, b""), (4, b"buy")]
    desk.tape([renewals[1], sent[1]])
    assert first.done() and second.done() and first.confirmed() == second.confirmed() == 0


def test_a_beat_is_not_spent_on_a_turn_that_the_understudy_has_sent(desk):
    link = SimpleNamespace(read=lambda _: None, send=lambda: None, messages=[], output=b"")
    desk.turns.note_awake()
    for sent in range(3):
        _renew(link, desk.turns.understudy._board, "m", sent)
    assert desk.sent_after(desk.turns.beat_s)[-1].writer.turn == 4


def test_a_forked_worker_does_not_keep_the_understudy_alive():
    with closing(Understudy()) as understudy:
        understudy.start(Target("unix:unused", None, 1), "m", 1)
        with multiprocessing.get_context("fork").Pool(1):
            # An `exec` does just this.
            understudy._process.stdin.close()
            assert understudy._process.wait(PATIENCE_S) == 0
