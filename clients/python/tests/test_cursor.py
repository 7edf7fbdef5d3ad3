"""The cases that real nodes cannot be made to produce on demand."""

import json
from pathlib import Path

import pytest

from evencast import Abandoned, Arrival, Gap, KeyReplaced, Order, Restart, Turn
from evencast._cursor import Cursor
from evencast._pending import RENEWAL

FIXTURES = Path(__file__).parents[3] / "crates/client/fixtures"


def order(sequence: int, id: int, second: int = 0, data: bytes = b"x") -> Order:
    return Order(
        7, sequence, id, second * 10**9, second * 10**9, Arrival.ON_TIME, data, batch=id.to_bytes(16)
    )


def beginning_at(next: int) -> Cursor:
    (cursor := Cursor({})).positions = {7: next}
    return cursor


def is_new(cursor: Cursor, event: Order) -> bool:
    return cursor.admit(event) and not event.repeat


def reopened(cursor: Cursor, brief: bool = False) -> Cursor:
    return Cursor(json.loads(json.dumps(cursor.save(brief))))


def test_a_retry_of_an_abandoned_order_is_marked() -> None:
    cursor = beginning_at(10)
    assert [is_new(cursor, order(n, n)) for n in range(9, 13)] == [False, True, True, True]
    cursor.admit(Abandoned(7, 11, 13))
    assert not cursor.must_resubscribe
    cursor.admit(Restart(7, 500))
    assert [is_new(cursor, order(n, id)) for n, id in enumerate([12, 99, 11], 500)] == [False, True, False]
    assert cursor.positions == {7: 503}


def test_an_order_that_stands_again_is_shown() -> None:
    cursor, retry = beginning_at(10), order(500, 1)
    assert all(cursor.admit(it) for it in (order(10, 1), Abandoned(7, 10, 11), Restart(7, 500), retry))
    assert retry.repeat


def test_it_steps_back_for_orders_that_a_second_restart_brings_back() -> None:
    cursor = beginning_at(100)
    cursor.admit(Restart(7, 5000))
    cursor.admit(Abandoned(7, 110, 5000))
    assert cursor.must_resubscribe
    assert cursor.positions == {7: 100}


def test_one_that_began_in_a_lost_epoch_subscribes_again_before_it_is_told_diverged() -> None:
    cursor = beginning_at(5_000_001)
    cursor.admit(Abandoned(7, 102, 5_000_001))
    assert (cursor.must_resubscribe, cursor.positions) == (True, {7: 102})


@pytest.mark.parametrize("brief", [False, True])
def test_a_cursor_saved_between_two_lost_disks_misses_no_revived_order(brief: bool) -> None:
    cursor = beginning_at(100)
    cursor.admit(Restart(7, 5000))
    is_new(cursor, order(5000, 2))
    cursor = reopened(cursor, brief)
    cursor.admit(Abandoned(7, 102, 5001))
    assert cursor.must_resubscribe
    assert [is_new(cursor, order(100, 1)), is_new(cursor, order(101, 2))] == [True, False]


def test_a_brief_cursor_keeps_just_the_orders_that_can_come_again() -> None:
    cursor = Cursor({})
    assert all(is_new(cursor, order(n, n, n // 1000)) for n in range(10_000))
    cursor.confirm({7: 9998})
    assert len(json.dumps(cursor.save(brief=True))) < 400
    cursor = reopened(cursor, brief=True)
    cursor.admit(Abandoned(7, 9998, 10_000))
    cursor.admit(Restart(7, 500_000))
    retries = enumerate([9999, 9998, 77_777], 500_000)
    assert [is_new(cursor, order(n, id, 20)) for n, id in retries] == [False, False, True]


def test_a_retry_is_marked_after_a_minute_a_step_of_the_clock_and_two_restarts() -> None:
    cursor = Cursor({})
    assert all(is_new(cursor, order(n, n, n // 4000 + n // 120_000 * 3600)) for n in range(240_000))
    cursor = reopened(cursor)
    cursor.admit(Abandoned(7, 1, 240_000))
    cursor.admit(Restart(7, 5_000_000))
    cursor = reopened(cursor)
    assert [is_new(cursor, order(n, id)) for n, id in enumerate([1, 0], 5_000_000)] == [False, True]


def test_a_new_order_under_an_abandoned_id_is_shown() -> None:
    cursor = beginning_at(10)
    for event in (order(10, 1), Abandoned(7, 10, 11), Restart(7, 5000)):
        cursor.admit(event)
    assert is_new(cursor, order(5000, 1, data=b"other"))


def test_a_new_holder_is_announced_once_even_across_a_brief_save() -> None:
    cursor = Cursor({})
    assert cursor.admit(KeyReplaced(7, 9, 3))
    assert cursor.save()["memory"]["7"]["holder"] == 3
    cursor = reopened(cursor, brief=True)
    assert [cursor.admit(KeyReplaced(7, 9, roster)) for roster in (2, 3, 4, 4)] == [False, False, True, False]


@pytest.mark.parametrize(("orders", "rate", "kept"), [(20_000, 100, 10_000), (400_000, 10**9, 268_928)])
def test_memory_is_bounded(orders: int, rate: int, kept: int) -> None:
    cursor = Cursor({})
    assert all(is_new(cursor, order(n, n, n // rate)) for n in range(orders))
    assert cursor.save()["memory"]["7"]["recent"][0]["first"] == orders - kept


def test_a_saved_cursor_has_the_shared_format() -> None:
    cursor = beginning_at(10)
    assert all(is_new(cursor, order(n, n, n // 4)) for n in range(10, 14))
    for event in (Abandoned(7, 13, 14), Restart(7, 5000), order(5000, 99, 9)):
        cursor.admit(event)
    sample = json.loads((FIXTURES / "cursor.json").read_text())
    assert cursor.save() == Cursor(sample).save() == sample


def test_a_cursor_saved_by_the_last_release_opens_whole() -> None:
    saved = json.loads((Path(__file__).parents[3] / "tests/fixtures/release-0.1.0/cursor.json").read_text())
    assert Cursor(saved).save() == saved
    assert Cursor({"version": 1, "cursor": saved["cursor"]}).positions == Cursor(saved).positions


def test_a_damaged_or_newer_cursor_is_refused() -> None:
    sample = (FIXTURES / "cursor.json").read_text()
    for old, new in [('"version":1', '"version":2'), ("AAAAAAAA", "AAAA"), ("jumps", "lumps")]:
        with pytest.raises(ValueError, match="the saved cursor"):
            Cursor(json.loads(sample.replace(old, new)))


@pytest.mark.parametrize("name", ["cursor", "python-cursor", "python-brief"])
def test_the_cursors_of_the_third_release_open_whole(name: str) -> None:
    path = Path(__file__).parents[3] / f"tests/fixtures/release-0.3.0/unsigned/{name}.json"
    again = Cursor(saved := json.loads(path.read_text())).save()
    for key, memory in again["memory"].items():
        assert memory.pop("unrecorded", None) == (saved["cursor"][key] if "brief" in name else None)
    assert again == saved


def test_a_cursor_cannot_undo_the_orders_that_it_has_no_record_of_however_often_it_is_saved() -> None:
    for line in (it for it in (FIXTURES / "unrecorded.txt").read_text().splitlines() if it[0] != "#"):
        expected, saved = line.split(" ", 1)
        assert is_new(cursor := Cursor(json.loads(saved)), order(10, 10))
        cursor.confirm({7: 9})
        cursor = reopened(cursor, brief=True)
        assert [cursor.can_undo(7, it) for it in (9, 10)] == [expected == "undoes", True], line


@pytest.mark.parametrize(
    "name", ["cursor", "unconfirmed-cursor", "python-cursor", "python-brief", "rust-cursor", "rust-brief"]
)
def test_the_cursors_of_475c4788_open_whole(name: str) -> None:
    path = Path(__file__).parents[3] / f"tests/fixtures/release-475c4788/signed/{name}.json"
    assert Cursor(saved := json.loads(path.read_text())).save() == saved


@pytest.mark.parametrize(("event", "is_kept"), [(Abandoned(7, 10, 11), False), (Restart(7, 50), True)])
def test_a_position_names_its_last_order_while_that_stands(event: Abandoned | Restart, is_kept: bool) -> None:
    cursor = Cursor({})
    assert cursor.admit(order(10, 1)) and cursor.admit(event)
    assert ("last" in reopened(cursor, brief=True).save()["memory"]["7"]) == is_kept


def test_a_writers_turn_is_a_repeat_only_if_its_own_firm_has_shown_its_bytes() -> None:
    cursor = Cursor({})
    story = [
        (3, 3, 1, 1, b"forged", True),
        (2, 1, 4, 4, b"d", True),
        (2, 1, 5, 5, b"", True),
        (1, 1, 1, 1, b"a", True),
        (1, 1, 2, RENEWAL, b"", True),
        (1, 1, 3, 3, b"c", True),
        (1, 1, 4, 4, b"d", False),
        (1, 1, 5, 5, b"e", True),
        (1, 1, 5, 5, b"e", False),
    ]
    for sequence, (publisher, firm, turn, id, data, expected) in enumerate(story):
        event = order(sequence, id, data=data)
        event.publisher, event.firm, event.writer = publisher, firm, Turn("m", 9, turn)
        assert is_new(cursor, event) == expected, sequence
        cursor = reopened(cursor, brief=True)
    shown = {"name": "m", "number": 9, "turns": [[1, 5]], "confirmed": [], "heard": [0, 1]}
    assert cursor.save()["writers"]["1"] == [shown]


@pytest.mark.parametrize("buys", [16, 17, 5000])
def test_a_writers_repeats_are_marked_though_stale_quotes_lie_between_them(buys: int) -> None:
    cursor, shown = Cursor({}), []
    # Node 1 hangs with the first copies, and the quotes are stale when the writer reaches node 2.
    for publisher, quote in (2, b""), (1, b"quote"):
        for turn, data in enumerate([quote, b"buy"] * buys, 1):
            event = order(turn, turn, data=data)
            event.publisher, event.firm, event.writer = publisher, 1, Turn("m", 9, turn)
            shown += [data] if is_new(cursor, event) else []
    assert shown.count(b"buy") == buys


def test_orders_that_a_filter_left_out_take_no_room_and_the_rest_last_100_busy_seconds() -> None:
    cursor = Cursor({})
    assert all(is_new(cursor, order(1000 * it, it, it // 10)) for it in range(2000))
    cursor = reopened(cursor)
    assert len(json.dumps(cursor.save())) < 100_000
    cursor.admit(Abandoned(7, 0, 1_999_001))
    assert [is_new(cursor, order(5_000_000 + id, id)) for id in (999, 1000, 1999)] == [True, False, False]


def test_orders_that_a_filter_left_out_are_not_unknown() -> None:
    cursor = Cursor({})
    cursor.confirm({7: 5})
    assert is_new(cursor, order(9, 1))
    assert reopened(cursor, brief=True).unknown() == {}
    assert Cursor({"version": 1, "cursor": {"7": 12}}).unknown() == {7: 12}


def test_nor_are_those_before_a_subscriber_began() -> None:
    (cursor := beginning_at(9)).venue = "venue"
    assert reopened(cursor).unknown() == {}


def resumed_with_three_batches() -> Cursor:
    """Orders 10 to 15, two to a batch, of which the first two are confirmed."""
    cursor = beginning_at(10)
    cursor.confirm({7: 10})
    for sequence in range(10, 16):
        shown = order(sequence, sequence)
        shown.batch = (sequence // 2).to_bytes(16)
        assert is_new(cursor, shown)
    cursor.confirm({7: 12})
    assert cursor.save(brief=True)["memory"]["7"]["earlier"] == "AAAAAAAAAA0AAAAAAAAAAAAAAAAAAAAG"
    (cursor := reopened(cursor, brief=True)).begin_subscription()
    return cursor


@pytest.mark.parametrize(("told", "start", "last"), [(14, 14, 13), (15, 14, 13)])
def test_a_node_is_made_to_compare_the_orders_that_its_abandonment_leaves(told, start, last) -> None:
    cursor = resumed_with_three_batches()
    assert cursor.widen(Abandoned(7, 12, 16)) is None
    assert cursor.widen(Abandoned(7, told, 16)) == (Abandoned(7, start, 16), None)
    cursor.admit(Abandoned(7, start, 16))
    sequence, batch = cursor.begin_subscription()[7]
    assert (sequence if batch else None) == last


def test_a_node_that_has_shown_a_later_order_has_compared_them() -> None:
    cursor = resumed_with_three_batches()
    assert is_new(cursor, order(16, 16))
    assert cursor.widen(Abandoned(7, 15, 17)) is None


def test_a_gap_takes_the_unconfirmed_orders_before_it_along() -> None:
    cursor = resumed_with_three_batches()
    assert cursor.widen_gap(Gap(7, 16, 90)) == Gap(7, 12, 90)
    cursor.confirm({7: 16})
    assert cursor.widen_gap(Gap(7, 16, 90)) == Gap(7, 16, 90)


def test_orders_that_no_hash_covers_get_a_gap_and_are_not_abandoned() -> None:
    saved = resumed_with_three_batches().save()
    del saved["memory"]["7"]["earlier"]
    (cursor := Cursor(saved)).begin_subscription()
    assert cursor.widen(Abandoned(7, 14, 16)) == (Abandoned(7, 14, 16), Gap(7, 12, 14))
