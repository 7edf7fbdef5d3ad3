"""Subscribers that resume after the first copy of a writer's order, with and without a record of it."""

import json

import pytest
from every_client import Commands, CommandsAfter, Python, following
from secure import wait_until
from test_every_client import accept, open_writer, start_again, taped
from test_other_interfaces import stream
from venue import Venue

from evencast import Diverged


class LastLine(CommandsAfter):
    """Its file of handled lines leaves out the first copy."""


class Old(Commands):
    pass


class Brief(Python):
    pass


class Bare(Commands):
    pass


class AfterBoth(Python):
    """Release 0.4.0 saved its cursor after the second copy."""


class Whole(Python):
    is_brief = False


def save_as_0_4_0(client):
    saved = json.loads(client.cursor.read_text())
    del saved["unconfirmed"]
    for memory in saved["memory"].values():
        memory.pop("confirmed", None)
        if isinstance(client, Brief):
            memory["recent"] = []
    for writers in saved["writers"].values():
        writers[:] = [{key: it[key] for key in ("name", "number", "turns")} for it in writers]
    if isinstance(client, Bare):
        saved = {key: saved[key] for key in ("version", "cursor")}
    client.cursor.write_text(json.dumps(saved))


@pytest.fixture(scope="module")
def held():
    """By kind of subscriber, what it holds before and after the first copy is abandoned."""
    venue = Venue(4)
    venue.run("venue clerks node-2 node-3")
    venue.name_firm(0, 1)
    with venue:
        clients = [
            it(venue)
            for it in (CommandsAfter, AfterBoth, Commands, Python, Old, Whole, Brief, Bare, LastLine)
        ]
        number = open_writer(venue)

        def read_up_to(text, node, shown):
            for client in shown:
                wait_until(lambda client=client: text in client.read(node))
            for client in clients[len(shown) :]:
                client.read(node)

        def write(node, last):
            with stream(venue, node) as socket:
                accept(socket, "f200000713ec1d7412", "the writer's", number=number, turn=1)
                accept(socket, "f3", last)

        with following(clients, 0, "lost"):
            venue.kill(2), venue.kill(3), write(0, "lost")
        for client in clients[4:-1]:
            save_as_0_4_0(client)
        handled = clients[-1].lines
        handled.write_text(next(it for it in handled.read_text().splitlines(keepends=True) if '"lost"' in it))
        for node in 0, 1:
            venue.kill(node), venue.wipe(node)
        start_again(venue, 1, 2, 3), write(1, "later"), read_up_to("later", 1, clients[:4])
        before = {type(it): list(it.used.values()) for it in clients}
        save_as_0_4_0(clients[1]), start_again(venue, 0)
        assert taped(venue).keys() == {"the writer's", "later"}

        def read(client):
            try:
                return client.read(3)
            except Diverged as error:
                assert error.publisher == venue.ids[0]
                return "diverged"

        for client in clients:
            wait_until(lambda client=client: (held := read(client)) == "diverged" or "end" in held)
        return before, {type(it): read(it) for it in clients}


@pytest.mark.parametrize("kind", [CommandsAfter, Commands, Python])
def test_it_keeps_an_order_that_stands_through_another_node(held, kind):
    before, after = held
    assert before[kind].count("the writer's") == 1
    assert after[kind] == ["end", "later", "the writer's"]


@pytest.mark.parametrize("kind", [AfterBoth, Old, Whole, Brief, Bare, LastLine])
def test_one_with_no_record_of_the_first_copy_fails_and_is_never_told_to_undo_the_order(held, kind):
    before, after = held
    assert (before[kind].count("the writer's"), after[kind]) == (1, "diverged")
