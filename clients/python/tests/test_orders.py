"""What `Subscriber.orders` gives, and what it raises."""

import pickle
from itertools import islice

import pytest
from stand_in import stand_in

from evencast import Abandoned, Arrival, Gap, LostOrders, Order, Subscriber, Superseded

STALE, FIRST, LAST = (Order(7, it, it, 0, 0, Arrival.LATE, b"buy", expired=it == 1) for it in (1, 2, 3))
GAP, ABANDONED = Gap(7, 0, 1), Abandoned(7, 2, 3)


@pytest.fixture
def subscriber():
    with stand_in() as node, Subscriber(node.endpoint, start="beginning") as it:
        it.receive = iter([GAP, STALE, FIRST, Superseded(7, 1, 2), ABANDONED, LAST]).__next__
        yield it


def test_it_hides_no_loss_and_gives_no_expired_order(subscriber):
    for loss, order in (GAP, FIRST), (ABANDONED, LAST):
        with pytest.raises(LostOrders, match="node 7's orders") as lost:
            next(subscriber.orders())
        assert pickle.loads(pickle.dumps(lost.value)).event == loss
        assert next(subscriber.orders()) == order


def test_unless_its_caller_asks(subscriber):
    assert list(islice(subscriber.orders(with_expired=True, ignore_losses=True), 3)) == [STALE, FIRST, LAST]
