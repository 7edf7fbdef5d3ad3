"""A subscriber with no library is shown two copies of a writer's order, and the first is abandoned."""

import pytest
from every_client import JavaScript, Python, WebSocket, following
from secure import wait_until
from test_every_client import accept, open_writer, start_again, taped
from test_other_interfaces import stream
from venue import Venue


class OldManual(WebSocket):
    """As the manual of 0.4.0 says, it skips a repeat unless it has undone the first copy."""

    matches_copies = False

    def handle(self, event):
        super().handle(event | {"repeat": event.get("text") in self.used.values()})


@pytest.fixture(scope="module")
def held():
    """By kind of subscriber, what it holds before and after the node that lost its disk returns."""
    venue = Venue(4)
    venue.run("venue clerks node-2 node-3")
    venue.name_firm(0, 1)
    with venue:
        clients, number = [it(venue) for it in (OldManual, WebSocket, Python, JavaScript)], open_writer(venue)

        def read_up_to(text, node, shown=clients):
            for client in shown:
                wait_until(lambda client=client: text in client.read(node))
            return {type(it): it.read(node) for it in clients}

        def write(node, last):
            with stream(venue, node) as socket:
                accept(socket, "f200000713ec1d7412", "the writer's", number=number, turn=1)
                accept(socket, "f3", last)

        with following(clients, 0, "lost"):
            venue.kill(2), venue.kill(3), write(0, "lost")
        for node in 0, 1:
            venue.kill(node), venue.wipe(node)
        start_again(venue, 1, 2, 3)
        write(1, "later")
        before = read_up_to("later", 1, clients[1:])
        start_again(venue, 0)
        assert taped(venue)["the writer's"][0] == "confirmed"
        return before, read_up_to("end", 3)


@pytest.mark.parametrize("kind", [OldManual, WebSocket, Python, JavaScript])
def test_it_keeps_an_order_that_is_confirmed_through_another_node(held, kind):
    before, after = held
    assert "the writer's" in before[kind]
    assert after[kind] == ["end", "later", "the writer's"]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="open bug 111.3")
def test_the_old_manual_gets_the_second_nodes_orders_while_the_first_is_down(held):
    before, _ = held
    assert "later" in before[OldManual]
