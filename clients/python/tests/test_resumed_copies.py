"""Subscribers that resume, with no record of its turn, after the first copy of a writer's order."""

import json
import re
import subprocess

import pytest
from every_client import Commands, Python
from secure import wait_until
from test_every_client import accept, open_writer, start_again, taped
from test_other_interfaces import stream
from venue import PATIENCE_S, Venue


class PlainLines(Commands):
    """It resumes with `--after`, and reads events from standard error."""

    def events(self, node):
        handled = self.cursor.with_suffix(".handled")
        words = f"subscribe --from beginning --until-live --cursor {self.cursor} --after {handled}"
        command = [self.venue.binary, *words.split(), "--api", self.api(node)]
        done = subprocess.run(command, capture_output=True, text=True, check=True, timeout=PATIENCE_S)
        with handled.open("a") as file:
            file.write(done.stdout)
        for publisher, sequence, *_, text in (line.split(" ", 5) for line in done.stdout.splitlines()):
            yield {"publisher": int(publisher), "sequence": int(sequence), "text": text}
        for numbers in re.findall(r"^abandoned: \D+(\d+)\D+(\d+)\D+(\d+)", done.stderr, re.MULTILINE):
            yield dict(zip(["publisher", "from", "to"], map(int, numbers), strict=True), type="abandoned")


class LastLine(PlainLines):
    """Its file of handled lines leaves out the first copy."""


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
        clients = [it(venue) for it in (PlainLines, AfterBoth, Commands, Whole, Brief, Bare, LastLine)]
        number = open_writer(venue)

        def read_up_to(text, node, shown=clients):
            for client in shown:
                wait_until(lambda client=client: text in client.read(node))
            for client in clients[len(shown) :]:
                client.read(node)

        def write(node, last, shown=clients):
            with stream(venue, node) as socket:
                accept(socket, "f200000713ec1d7412", "the writer's", number=number, turn=1)
                accept(socket, "f3", last)
            read_up_to(last, node, shown)

        venue.kill(2), venue.kill(3), write(0, "lost")
        for client in clients[2:-1]:
            save_as_0_4_0(client)
        handled = clients[-1].cursor.with_suffix(".handled")
        handled.write_text(handled.read_text().splitlines(keepends=True)[-1])
        for node in 0, 1:
            venue.kill(node), venue.wipe(node)
        start_again(venue, 1, 2, 3), write(1, "later", clients[:4])
        before = {type(it): list(it.used.values()) for it in clients}
        save_as_0_4_0(clients[1]), start_again(venue, 0)
        assert taped(venue).keys() == {"the writer's", "later"}
        read_up_to("end", 3)
        return before, {type(it): it.read(3) for it in clients}


@pytest.mark.parametrize("kind", [PlainLines, Commands, Whole, Brief, Bare, LastLine])
def test_it_keeps_an_order_that_stands_through_another_node(held, kind):
    before, after = held
    assert before[kind].count("the writer's") == 1
    assert after[kind] == ["end", "later", "the writer's"]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="open bug 102.1")
def test_so_does_one_whose_cursor_release_0_4_0_saved_after_both_copies(held):
    _, after = held
    assert after[AfterBoth] == ["end", "later", "the writer's"]
