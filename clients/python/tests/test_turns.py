"""A writer's turns, with no socket and no clock. The Rust library's `writer_tests.rs` has the same cases."""

import itertools
import mmap
import multiprocessing
from contextlib import closing, nullcontext
from types import SimpleNamespace

import pytest
from venue import PATIENCE_S

from evencast import Heartbeat, Opening, Pending, Refusal, _conditions, _wire
from evencast._blocks import Columns, Part, Taping
from evencast._board import BOARD_BYTES, OpenTurn, UnderstudysSide, WritersSide
from evencast._connection import Target
from evencast._endpoints import Nodes
from evencast._turns import Turns
from evencast._understudy import Understudy

OPENING = ("m", 0, 1000, False)


class Desk:
    def __init__(self, board, now=0):
        self.turns = Turns(1, Opening(*OPENING), board, has_other_nodes=False, new_id=lambda: 99)
        self.board, self.now, self.block, self.expiries_ns = board, now, 5, []
        self.hear(Heartbeat(0), _wire.Firm(1, 0), Taping(5))
        self.sent_after(0)

    def hear(self, *messages):
        for message in messages:
            self.turns.handle(self.now, message)

    def tape(self, orders):
        head = (self.block, 0, str(self.block + 1), str(self.block), 0, [])
        ids, count = [it.id.to_bytes(16) for it in orders], len(orders)
        zeros, nones = [0] * count, [None] * count
        data, writers = [it.data for it in orders], [it.writer for it in orders]
        columns = Columns(
            *head, [1] * count, zeros, ids, zeros, zeros, zeros, data, nones, nones, writers, nones
        )
        self.block += 1
        self.hear(Part(columns, False))

    def add(self, timeout_s=30, id=7, data=b"buy"):
        self.turns.add(order := Pending(id, data, is_retry=False, now=self.now, timeout_s=timeout_s))
        return order

    def sent_after(self, seconds):
        self.now += seconds
        frames, sent = self.turns.take_frames(self.now), []
        while frames:
            end = 4 + int.from_bytes(frames[:4], "little")
            kind, body, frames = frames[4], frames[5:end], frames[end:]
            if kind == _wire._TERMS:
                expires_ns, writer, _ = _conditions.decode(body, 10)
                self.expiries_ns.append(expires_ns)
            elif kind == _wire._PUBLISH:
                sent.append(SimpleNamespace(id=int.from_bytes(body[:16]), data=body[16:], writer=writer))
        return sent


@pytest.fixture
def memory():
    return mmap.mmap(-1, BOARD_BYTES)


@pytest.fixture
def desk(memory):
    desk = Desk(WritersSide(memory, pytest.fail))
    desk.tape(desk.sent_after(0))
    return desk


@pytest.fixture
def take_over(desk, memory):
    """Each call begins a spell of the writer's understudy."""
    board = UnderstudysSide(memory)

    def begin():
        desk.board.note_awake(*desk.turns.progress())
        understudy = Desk(board, desk.now)
        understudy.turns.resume(*board.take_over())
        return understudy

    return begin


def turns_of(sent):
    return [(it.writer.turn, it.data) for it in sent]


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


def test_a_refused_renewal_makes_it_repeat_no_order_and_skip_no_renewal(desk):
    desk.add()
    order, renewal, _ = (desk.sent_after(it)[0].id for it in (0, 1, 1))
    desk.hear(_wire.Acknowledgement(order, 7, False))
    # The second renewal is answered first.
    desk.hear(_wire.Refusing(renewal, Refusal.OUT_OF_TURN), _wire.Refusing(renewal, Refusal.OVER_RATE))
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


def test_an_understudys_renewals_take_no_orders_turn(desk, take_over):
    first, [its_copy] = desk.add(), desk.sent_after(0)
    understudy = take_over()
    again, *renewals = understudy.sent_after(0) + understudy.sent_after(1)
    assert again == its_copy and turns_of([again, *renewals]) == [(1, b"buy"), (2, b""), (3, b"")]
    desk.tape([its_copy, renewals[0]])
    second, sent = desk.add(), desk.sent_after(0)
    assert turns_of(sent) == [(3, b""), (4, b"buy")]
    desk.tape([renewals[1], sent[1]])
    assert first.done() and second.done() and first.confirmed() == second.confirmed() == 0


def test_a_beat_is_not_spent_on_a_turn_that_the_understudy_has_sent(desk, take_over):
    understudy = take_over()
    for _ in range(3):
        understudy.sent_after(1)
    assert desk.sent_after(desk.turns.beat_s)[-1].writer.turn == 4


def test_an_understudy_waits_out_a_refusal_of_the_writers_order(desk, take_over):
    order, _ = desk.add(), desk.sent_after(0)
    understudy = take_over()
    understudy.sent_after(0)
    understudy.hear(_wire.Refusing(7, Refusal.OVER_RATE))
    assert turns_of(sent := understudy.sent_after(0.1)) == [(1, b"buy"), (2, b"")]
    desk.tape(sent)
    assert order.done() and order.confirmed() == 0


def test_an_understudy_fills_the_turns_of_stale_orders(desk, take_over):
    desk.add(timeout_s=1), desk.add(timeout_s=0, id=8), desk.sent_after(0)
    assert turns_of(take_over().sent_after(1)) == [(1, b""), (2, b"")]


@pytest.mark.parametrize("stuck_at", range(7))
def test_an_order_gets_one_turn_wherever_the_writer_sticks(desk, memory, take_over, stuck_at):
    understudy, theirs, steps = take_over(), [], itertools.count()

    class Sticking(nullcontext):
        def __enter__(self):
            if next(steps) == stuck_at:
                theirs.extend(understudy.sent_after(0) + understudy.sent_after(1))

    desk.board._fence = Sticking()
    desk.add()
    ours = desk.sent_after(0) + desk.sent_after(0)
    assert theirs and [it.data for it in ours].count(b"buy") == 1
    assert theirs == ours[: len(theirs)] and take_over().sent_after(0)[:-1] == ours

    successor = Desk(UnderstudysSide(memory, desk.board.hand_on()), desk.now)
    successor.turns.resume(*successor.board.take_over())
    assert successor.sent_after(0)[: len(ours)] == ours


@pytest.mark.parametrize("stuck_at", list(itertools.combinations(range(7), 2)), ids=str)
@pytest.mark.parametrize("settled", [0, 1])
def test_a_run_keeps_its_order_wherever_the_writer_sticks_twice(desk, memory, take_over, stuck_at, settled):
    understudy, theirs, steps = take_over(), [], itertools.count()

    class Sticking(nullcontext):
        def __enter__(self):
            if next(steps) in stuck_at:
                theirs.extend(understudy.sent_after(1))

    desk.board._fence = Sticking()
    orders = [desk.add(id=it, data=bytes([it]))._data for it in (1, 2, 3)]
    ours = desk.sent_after(0) + desk.sent_after(0)
    desk.board._fence = nullcontext()
    ours += desk.sent_after(0)
    assert [it.data for it in ours if it.data] == orders and theirs == ours[: len(theirs)]

    desk.tape(ours[:settled])
    assert take_over().sent_after(0)[:-1] == ours[settled:]
    successor = Desk(UnderstudysSide(memory, desk.board.hand_on()), desk.now)
    successor.turns.resume(*successor.board.take_over())
    assert successor.sent_after(0)[: len(ours) - settled] == ours[settled:]


def test_a_lost_run_stays_lost_once_its_first_turn_is_forgotten(memory):
    run = [OpenTurn(1), OpenTurn(2)]
    assert UnderstudysSide(memory).claim(1, run[:1]) and not WritersSide(memory, pytest.fail).claim(1, run)
    assert UnderstudysSide(memory).theirs(2) is None


def test_orders_wait_for_room_on_the_board_and_renewals_go_on(desk, take_over):
    for id in range(100, 4100):
        desk.add(id=id, data=id.to_bytes(2) * 2048)
    counts = []
    while desk.turns.open:
        sent = desk.sent_after(0) + desk.sent_after(1)
        assert sent[-1].data == b"" and take_over().sent_after(0)[:-1] == sent
        desk.tape(sent)
        desk.board.note_awake(*desk.turns.progress())
        counts.append(sum(bool(it.data) for it in sent))
    assert (len(counts), sum(counts)) == (3, 4000)


def test_a_forked_worker_does_not_keep_the_understudy_alive():
    with closing(Understudy(Nodes(Target("unix:unused", None, 1)), 1, Opening(*OPENING))) as understudy:
        understudy.keep()
        with multiprocessing.get_context("fork").Pool(1):
            # An `exec` does just this.
            understudy._process.stdin.close()
            assert understudy._process.wait(PATIENCE_S) == 0


def test_a_writer_that_may_give_up_sends_no_opening_while_the_tape_stands_still(memory):
    desk = Desk(WritersSide(memory, pytest.fail))
    desk.turns.opens_by = 30
    assert (desk.sent_after(1), desk.turns.may_fence) == ([], False)
    desk.tape([])
    assert (len(desk.sent_after(0)), desk.turns.may_fence) == (1, True)


def test_an_expiry_is_shortened_if_it_was_reckoned_before_the_nodes_time_fell(desk):
    expiries_ns = desk.expiries_ns = []
    desk.turns.add(Pending(7, b"quote", is_retry=False, now=desk.now, timeout_s=30, expires_in_s=25))
    desk.sent_after(0)
    desk.hear(_wire.Refusing(7, Refusal.CATCHING_UP), _wire.Skew(-20 * 10**9))
    assert desk.sent_after(0.5)[0].data == b"quote"
    assert expiries_ns[1] == pytest.approx(expiries_ns[0] - 20 * 10**9, abs=10**7)
