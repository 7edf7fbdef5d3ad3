"""One set of cases, through each library, the commands and a plain WebSocket. The tape is the judge."""

import json
from itertools import takewhile

import pytest
from every_client import KINDS, Commands, TurnedAway, WebSocket, at_once, following
from secure import Secure, wait_until
from test_other_interfaces import hear, stream
from venue import Venue, spare_address

from evencast import Publisher, Tape


def each(clients, step):
    """What `step(client, name, id)` gives for all the clients at once, by name."""
    return at_once(clients, lambda it: step(it, it.name, clients.index(it) + 1))


def taped(venue, node=0):
    """The outcome that the tape gives each text. No text may count twice."""
    venue.run(f"publish end --timeout 60 --api {venue.unix(node)}")
    with Tape(venue.unix(node), start=0) as tape:
        orders = takewhile(lambda it: it.data != b"end", (it for block in tape for it in block.orders))
        outcomes = [(it.data.decode(), (it.void or "confirmed", it.sequence)) for it in orders if it.data]
    assert len(dict(outcomes)) == len(outcomes)
    return dict(outcomes)


def start_again(venue, *nodes):
    for node in nodes:
        venue.start(node)
    for node in nodes:
        venue.await_ready(node)


def test_a_retry_gets_the_tapes_number_through_a_restart_and_a_lost_disk(venue):
    clients = [it(venue) for it in KINDS]
    first = each(clients, lambda it, name, id: it.publish(0, name, id))
    for reason, text in ("id_reused", "other"), ("too_large", "x" * 4097):
        assert {it.publish(0, text, id) for id, it in enumerate(clients, 1)} == {("refused", reason)}
    for fault in None, "restart", "lost disk":
        if fault:
            venue.kill(0)
            if fault == "lost disk":
                venue.wipe(0)
            start_again(venue, 0)
        assert each(clients, lambda it, name, id: it.publish(0, name, id, retry=True)) == first
        if fault:
            # A library knows that its order is new. Any other client may be sending one again.
            for id, it in enumerate(clients, 1):
                told = ("unknown", None) if isinstance(it, WebSocket) else ("refused", "old_id")
                assert it.publish(0, type(it).__name__, id) == told
    assert taped(venue) == first


def node_id(venue, node):
    with Publisher(venue.unix(node)) as publisher:
        return publisher.node


def test_a_retry_at_another_node_is_never_published(venue):
    clients, home = [it(venue) for it in KINDS], node_id(venue, 0)
    first = each(clients, lambda it, name, id: it.publish(0, name, id))
    for named in None, home:
        told = each(
            clients, lambda it, name, id, named=named: it.publish(1, name, id, retry=True, first_node=named)
        )
        assert set(told.values()) == {("unknown", None)}
    with Publisher(venue.unix(0)) as publisher:
        drawn = publisher.submit(b"drawn")
        first["drawn"] = "confirmed", drawn.confirmed()
    # The first attempt under this id never came. A process that knows only the id has its node publish it.
    lost = drawn.id ^ 1 << 127
    for text, id in ("drawn", drawn.id), ("lost", lost):
        assert Commands(venue).publish(1, text, id, retry=True) == ("unknown", None)
    first["lost"] = Commands(venue).publish(0, "lost", lost, retry=True)
    assert taped(venue) == first


def test_an_order_that_is_void_on_the_tape_is_expired_at_every_attempt():
    venue = Venue(2)
    venue.set_tape(hold_ms=4000)
    with venue:
        clients = [it(venue) for it in KINDS]
        first = each(clients, lambda it, name, id: it.publish(0, name, id, expires_in_s=3.5))
        assert {outcome for outcome, _ in first.values()} == {"expired"}
        assert each(clients, lambda it, name, id: it.publish(0, name, id)) == first
        assert each(clients, lambda it, name, id: it.publish(0, name, id, retry=True)) == first
        assert taped(venue) == first


def test_a_token_does_only_what_its_scope_allows_until_it_is_withdrawn():
    with Secure(2) as venue:
        clients, api = [it(venue) for it in KINDS], [venue.endpoint]
        told = each(clients, lambda it, name, id: it.as_("publish").publish(api, name, id))
        each(clients, lambda it, *_: wait_until(lambda: it.as_("read").read(api) == sorted(told)))
        for client in clients:
            assert client.as_("read").publish(api, "a reader's", 20) == ("refused", "forbidden")
            for token in "publish", "metrics":
                with pytest.raises(TurnedAway):
                    client.as_(token).read(api)
        for token in "read", "publish":
            venue.run(f"token remove {token} --config 0.toml")
        venue.reload(lambda: venue.page("/health", "publish")[0] == 401)
        for client in clients:
            with pytest.raises(TurnedAway):
                client.as_("read").read(api)
            for token in "publish", "metrics":
                with pytest.raises(TurnedAway):
                    client.as_(token).publish(api, "a stranger's", 21)
        assert taped(venue, 1) == told


def test_a_client_passes_over_endpoints_that_are_down_or_do_not_know_its_token():
    with Secure(3) as venue:
        venue.run("token add other --scope read --config 1.toml")
        venue.kill(1), venue.start(1)
        clients, api = [it(venue) for it in KINDS], [venue.tcp(1), spare_address(), venue.endpoint]
        for client in clients:
            with pytest.raises(TurnedAway):
                client.as_("read").read(api[:1] * 2)
        told = each(clients, lambda it, name, id: it.as_("publish").publish(api, name, id))
        each(clients, lambda it, *_: wait_until(lambda: it.as_("read").read(api) == sorted(told)))
        assert taped(venue, 2) == told


def test_a_client_passes_over_a_node_that_is_cut_off_and_its_retry_finds_the_order():
    with Venue(5) as venue:
        venue.run("venue remove node-4")
        with Publisher(venue.unix(4)) as publisher:
            wait_until(lambda: publisher.health and publisher.health.cut_off)
        clients, api = [it(venue) for it in KINDS], [venue.tcp(4), venue.tcp(1)]
        told = each(clients, lambda it, name, id: it.publish(api, name, id))
        assert each(clients, lambda it, name, id: it.publish(api, name, id, retry=True)) == told
        each(clients, lambda it, *_: wait_until(lambda: it.read(api) == sorted(told)))
        assert taped(venue) == told


def accept(socket, id, text, **writer):
    socket.send(json.dumps({"type": "terms"} | ({"writer": {"name": "maker", **writer}} if writer else {})))
    socket.send(json.dumps({"type": "publish", "id": id, "text": text}))
    assert hear(socket, "accepted", "refused", "invalid")["type"] == "accepted"


def open_writer(venue):
    with stream(venue, 0) as socket, Tape(venue.unix(0)) as tape:
        accept(socket, "f0", "", since=tape.cursor, lease_ms=60_000)
        return next(block.number for block in tape if block.orders)


def test_a_subscriber_ends_with_the_tapes_orders_once_each_after_a_failover_and_a_lost_disk():
    venue = Venue(4)
    venue.run("venue clerks node-2 node-3")
    venue.name_firm(0, 1)
    with venue:
        clients, number = [it(venue) for it in KINDS], open_writer(venue)

        def read_up_to(text, node):
            each(clients, lambda it, *_: wait_until(lambda: text in it.read(node)))

        # With the clerks down, orders are shown and never confirmed. Then every copy of them is lost.
        with following(clients, 0, "nor this"), stream(venue, 0) as socket:
            venue.kill(2), venue.kill(3)
            accept(socket, "f1", "never retried")
            accept(socket, "f200000713ec1d7412", "the writer's", number=number, turn=1)
            for id, client in enumerate(clients, 1):
                accept(socket, f"{id:x}", type(client).__name__)
            accept(socket, "f3", "nor this")
        in_doubt = each(clients, lambda it, name, id: it.publish(0, name, id, retry=True, timeout_s=1))
        assert set(in_doubt.values()) == {("unknown", None)}
        for node in 0, 1:
            venue.kill(node)
            venue.wipe(node)

        start_again(venue, 1, 2, 3)
        with stream(venue, 1) as socket:
            accept(socket, "f200000713ec1d7412", "the writer's", number=number, turn=1)
            accept(socket, "f4", "after the failover")
        read_up_to("after the failover", 2)
        start_again(venue, 0)
        told = each(
            clients, lambda it, name, id: it.publish(0, name, id, retry=True, first_node=node_id(venue, 0))
        )
        tape = taped(venue)
        read_up_to("end", 3)

        assert told.items() <= tape.items() and tape.keys() - told.keys() == {
            "the writer's",
            "after the failover",
        }
        assert each(clients, lambda it, *_: it.read(3)) == dict.fromkeys(told, sorted([*tape, "end"]))
