"""The publisher's rules, with no socket and no clock."""

import struct

import pytest

from evencast import Heartbeat, NotSent, OutcomeUnknown, Pending, Refusal, Refused
from evencast._ledger import Ledger
from evencast._publisher import _age_s, _id_of, new_id
from evencast._wire import Acknowledgement, Refusing, Time, Unknown, ask_time, retry

NODE_NS = 7 * 10**12


class Desk:
    def __init__(self) -> None:
        self.ledger, self.now, self.deadline_ns = Ledger(1), 0.0, 0
        self.connect(1)

    def connect(self, node: int) -> bool:
        self.ledger.handle_disconnect()
        self.ledger.handle(self.now, Heartbeat(NODE_NS))
        if may_follow := self.ledger.bound_to() in (None, node):
            self.ledger.follow(node)
        return may_follow

    def add(
        self, id: int, data: bytes = b"buy", *, is_retry: bool = False, age_s: float | None = None
    ) -> Pending:
        self.ledger.add(order := Pending(id, data, is_retry=is_retry, now=self.now, timeout_s=1, age_s=age_s))
        return order

    def sent(self) -> list[tuple[int, bool]]:
        """Each id, and whether it follows the one before."""
        frames, self.first_sent_ns = self.ledger.take_frames(self.now), None
        self.first_node = None
        while (at := frames.find(retry(0, None)[:5])) >= 0:
            [self.first_sent_ns] = struct.unpack_from("<5xQ", frames, at)
            frames = frames[:at] + frames[at + 13 :]
        while (at := frames.find(retry(0, 0)[:5])) >= 0:
            self.first_node, self.first_sent_ns = struct.unpack_from("<5xHQ", frames, at)
            frames = frames[:at] + frames[at + 15 :]
        orders = list(struct.iter_unpack("<5xQ?x5x16s3x", frames))
        self.deadline_ns = orders[-1][0] if orders else 0
        return [(int.from_bytes(id), follows) for _, follows, id in orders]

    def hear(self, now: float, node_ms: int) -> None:
        self.now = now
        self.ledger.handle(now, Heartbeat(NODE_NS + node_ms * 10**6))

    def refuse(self, id: int, reason: Refusal) -> None:
        self.ledger.handle(self.now, Refusing(id, reason))

    def wait(self, seconds: float) -> None:
        self.now += seconds
        self.ledger.sweep(self.now)


def test_a_cancel_waits_behind_a_quote_whose_retry_is_refused() -> None:
    desk = Desk()
    desk.add(0)
    desk.sent()
    desk.connect(1)
    assert desk.sent() == [(0, False)]
    desk.refuse(0, Refusal.CATCHING_UP)
    desk.add(1)
    assert desk.sent() == []
    desk.wait(0)
    assert desk.sent() == [(0, False), (1, True)]


@pytest.mark.parametrize(("cause", "is_shared"), [(Refusal.OVERLOADED, True), (Refusal.ID_REUSED, False)])
def test_an_order_out_of_turn_shares_only_a_refusal_of_the_nodes(cause: Refusal, is_shared: bool) -> None:
    desk = Desk()
    _, second = desk.add(0), desk.add(1)
    desk.sent()
    desk.refuse(0, cause)
    desk.refuse(1, Refusal.OUT_OF_TURN)
    assert (second.done(), desk.sent()) == (is_shared, [] if is_shared else [(1, False)])
    if is_shared:
        with pytest.raises(Refused, match=cause):
            second.confirmed()


@pytest.mark.parametrize(("data", "must_reconnect"), [(b"buy", False), (b"ask", True)])
def test_other_bytes_never_share_a_connection_with_an_ids_first_answers(
    data: bytes, must_reconnect: bool
) -> None:
    desk = Desk()
    desk.add(0)
    desk.sent()
    desk.wait(1)
    desk.add(0, data, is_retry=True)
    assert desk.ledger.must_reconnect is must_reconnect


def test_an_order_carries_its_deadline_and_is_not_sent_after_it() -> None:
    desk = Desk()
    desk.add(0)
    desk.now = 1
    desk.add(1)
    assert (desk.sent(), desk.deadline_ns) == ([(1, False)], NODE_NS + 1_998_000_000)


def test_a_retry_that_the_node_may_have_forgotten_only_asks() -> None:
    desk, id = Desk(), new_id() - (151 << 32)
    late = desk.add(id, is_retry=True, age_s=_age_s(id))
    assert (desk.sent(), desk.deadline_ns) == ([(id, False)], 0)
    desk.refuse(id, Refusal.EXPIRED)
    with pytest.raises(OutcomeUnknown, match="expired"):
        late.confirmed()


@pytest.mark.parametrize(("is_confirmed", "age_s"), [(True, 80), (True, 151), (False, 80), (False, 4000)])
def test_a_publisher_knows_the_age_of_a_traders_own_id(is_confirmed: bool, age_s: int) -> None:
    desk = Desk()
    for id in range(2):
        desk.add(id)
        desk.sent()
        if is_confirmed:
            desk.ledger.handle(desk.now, Acknowledgement(id, id, True))
        desk.wait(1)
        desk.wait(0 if id else age_s)
        desk.connect(1)
    desk.add(0, is_retry=True)
    assert (desk.sent(), desk.deadline_ns == 0) == ([(0, False)], age_s > 150)
    assert (NODE_NS - desk.first_sent_ns) / 1e9 == pytest.approx(age_s + 2, rel=0.002)


@pytest.mark.parametrize("age_s", [None, 40])
def test_it_tells_the_age_of_another_publishers_order_only_if_its_caller_has(age_s: int | None) -> None:
    desk = Desk()
    desk.add(0, is_retry=True, age_s=age_s)
    desk.sent()
    desk.wait(1)
    desk.connect(1)
    desk.add(0, is_retry=True)
    assert desk.sent() == [(0, False)]
    told_s = desk.first_sent_ns and round((NODE_NS - desk.first_sent_ns) / 1e9)
    assert told_s == (age_s and age_s + 1)


@pytest.mark.parametrize(("lead_s", "only_asks"), [(0, False), (30, True)])
def test_a_host_whose_clock_is_ahead_only_asks_after_90_s(lead_s: int, only_asks: bool) -> None:
    ledger, wall = Desk().ledger, NODE_NS / 1e9 + lead_s
    ledger.add(Pending(new_id(), b"buy", is_retry=True, now=0, timeout_s=1, age_s=100, wall=wall))
    assert (struct.unpack_from("<5xQ", ledger.take_frames(0, wall)) == (0,)) == only_asks


def test_an_order_ends_as_soon_as_its_node_says_that_it_cannot_tell() -> None:
    desk = Desk()
    order = desk.add(0)
    desk.sent()
    desk.ledger.handle(0, Acknowledgement(0, 7, False))
    desk.ledger.handle(0, Unknown(0))
    assert order.done()
    with pytest.raises(OutcomeUnknown):
        order.confirmed()


def test_a_publisher_follows_its_address_to_another_node_only_once_no_earlier_order_can_count() -> None:
    desk = Desk()
    desk.add(0)
    desk.sent()
    assert not desk.connect(2)
    desk.wait(100)
    assert not desk.connect(2) and desk.connect(1)
    desk.add(1)
    desk.sent()
    desk.ledger.handle(desk.now, Acknowledgement(1, 1, is_confirmed=True))
    assert desk.connect(2)
    with pytest.raises(OutcomeUnknown):
        desk.add(0, is_retry=True).confirmed()
    order = desk.add(2)
    assert desk.sent() == [(2, False)]
    order._expires_in_s = 3
    desk.wait(2)
    assert not desk.connect(1)
    desk.wait(1)
    assert desk.connect(1)


def test_an_order_waits_behind_a_retry_that_is_being_sought() -> None:
    desk = Desk()
    desk.add(0, is_retry=True)
    desk.add(1)
    desk.sent()
    desk.refuse(0, Refusal.CATCHING_UP)
    desk.refuse(1, Refusal.OUT_OF_TURN)
    desk.wait(0)
    assert desk.sent() == [(0, False), (1, True)]


def test_a_clock_that_is_set_back_a_little_is_followed_after_one_question() -> None:
    desk = Desk()
    desk.hear(0.5, 100)
    assert [desk.ledger.take_frames(desk.now) for _ in range(2)] == [ask_time(0), b""]
    desk.ledger.handle(desk.now, Time(0, NODE_NS + 100 * 10**6))
    desk.add(0)
    assert desk.sent() and desk.deadline_ns == NODE_NS + 1_099_000_000


def test_the_way_to_a_far_node_hides_the_slowing_of_its_clock_only_at_first() -> None:
    desk = Desk()
    for beat in range(1, 11):
        desk.hear(beat / 2, node_ms := 480 * beat)
        assert desk.ledger.take_frames(desk.now) == ask_time(0)
        desk.now += 0.125
        desk.ledger.handle(desk.now, Time(0, NODE_NS + (node_ms + 120) * 10**6))
    desk.add(0)
    assert desk.sent() and desk.deadline_ns == NODE_NS + 5_919_000_000


def test_an_order_is_not_sent_again_after_its_host_has_slept_through_its_timeout() -> None:
    desk = Desk()
    order = desk.add(0)
    desk.sent()
    desk.connect(1)
    assert desk.ledger.take_frames(desk.now, wall=200) == b""
    desk.wait(0)
    with pytest.raises(OutcomeUnknown):
        order.confirmed()


@pytest.mark.parametrize("first_read", [1.4, 0.9])
def test_heartbeats_that_waited_for_a_stall_shorten_no_deadline(first_read: float) -> None:
    desk = Desk()
    desk.hear(first_read, 500)
    desk.hear(1.4, 1000)
    assert desk.ledger.take_frames(desk.now) == ask_time(0)
    desk.add(0)
    assert desk.sent() and desk.deadline_ns > NODE_NS + 2_390_000_000
    desk.now = 1.9
    desk.ledger.handle(desk.now, Time(0, NODE_NS + 1400 * 10**6))
    desk.hear(1.9, 1500)
    assert desk.ledger.take_frames(desk.now) == ask_time(0)
    desk.now = 2.4
    desk.ledger.handle(desk.now, Time(0, NODE_NS + 1900 * 10**6))
    desk.add(1)
    assert desk.sent() and desk.deadline_ns > NODE_NS + 3_390_000_000


def test_the_refusal_of_a_first_attempt_does_not_pass_for_its_retrys() -> None:
    desk = Desk()
    desk.add(0)
    desk.sent()
    desk.wait(1)
    desk.add(1)
    desk.add(0, is_retry=True)
    assert desk.sent() == [(1, True), (0, True)]
    desk.refuse(0, Refusal.EXPIRED)
    desk.add(2)
    desk.wait(0)
    assert desk.sent() == []
    desk.refuse(1, Refusal.OUT_OF_TURN)
    desk.refuse(0, Refusal.OUT_OF_TURN)
    assert desk.sent() == [(1, False), (0, True), (2, True)]


def test_a_backlog_gets_through_to_a_far_node() -> None:
    desk, orders, flying = Desk(), [], []
    for tick in range(400):
        desk.wait(0.01)
        orders.append(desk.add(tick))
        if tick >= 100 and tick % 30 == 0:
            for id, follows in flying:
                desk.refuse(id, Refusal.OUT_OF_TURN if follows else Refusal.EXPIRED)
            flying = desk.sent()
            if orders[flying[0][0]]._deadline > desk.now + 0.295:
                return
    pytest.fail("each try began with an order that came too late")


def test_a_resend_under_a_traders_own_id_says_that_it_is_one_and_names_its_node() -> None:
    desk = Desk()
    order = desk.add(1)
    desk.sent()
    assert (order._is_retry, desk.first_node) == (False, None)
    desk.connect(1)
    desk.sent()
    assert (order._is_retry, desk.first_node) == (True, 1)


def test_a_retry_names_a_node_only_if_its_first_attempt_went_there() -> None:
    desk = Desk()
    desk.add(1)
    for id, named in (1, 1), (2, None), (2, None):
        desk.sent()
        desk.wait(2)
        desk.add(id, is_retry=True)
        assert (len(desk.sent()), desk.first_node) == (1, named)


def test_an_order_is_sent_to_no_other_node_than_its_id_names() -> None:
    desk = Desk()
    before, after = (Pending(_id_of(it << 8, 0, 1), b"buy", False, 0, 1, node=1) for it in (1, 2))
    desk.ledger.add(before)
    assert desk.connect(2)
    desk.ledger.add(after)
    assert all(isinstance(it._error, NotSent) for it in (before, after))
    assert desk.sent() == []
