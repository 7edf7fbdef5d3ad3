"""Each case runs through every library's readers and the commands at once, on real nodes."""

import os
import re
import time

import pytest
from every_client import CLIENTS, CommandsAfter, JavaScript, Python, at_once, following
from programs import PROMPT_S
from secure import Secure, wait_until
from test_every_client import accept, open_writer, start_again, taped
from test_every_writer import pause, resume
from test_failover_corners import archive_of
from test_node_clock import HOUR_MS
from test_other_interfaces import stream
from venue import Venue, spare_address
from ways import Way

from evencast import Gap, Publisher, Subscriber, Tape, TooOld


def test_a_subscriber_that_skips_orders_goes_on_after_a_failover_and_a_lost_disk():
    """183.8, 183.9 and 187.1. It has a prefix, or has begun after them."""
    venue = Venue(4)
    venue.run("venue clerks node-2 node-3")
    venue.name_firm(0, 1)
    with venue:
        kinds, number = [*CLIENTS, CommandsAfter], open_writer(venue)
        early = [kind(venue, prefixes) for kind in kinds for prefixes in ((), ["BTC"])]
        late = [kind(venue, start="now") for kind in kinds]

        def write(socket, *texts):
            for turn, text in enumerate(texts, 1):
                accept(socket, f"f{turn}00000713ec1d7412", text, number=number, turn=turn)

        def read_up_to(text, node, clients):
            at_once(clients, lambda it: wait_until(lambda: text in it.read(node)))

        simple = [
            kind(venue).subscriber([venue.tcp(0), venue.tcp(3)], only_orders=True)
            for kind in (Python, JavaScript)
        ]
        (
            venue.run(f"publish first --timeout 60 --api {venue.unix(0)}"),
            at_once(simple, lambda it: it.next("order")),
        )
        with following(early, 0, "BTC last"), stream(venue, 0) as socket:
            venue.kill(2), venue.kill(3), write(socket, "ETH stranded", "BTC stranded")
            for id, text in enumerate(["BTC lost", "ETH lost", "BTC last"], 1):
                accept(socket, f"a{id}", text)
        at_once(late, lambda it: it.read(0))
        at_once(simple, lambda it: it.next("order", text="BTC last"))
        for node in 0, 1:
            venue.kill(node), venue.wipe(node)

        start_again(venue, 1, 2, 3)
        with stream(venue, 1) as socket:
            write(socket, "ETH stranded", "BTC stranded", "BTC later")
        read_up_to("BTC later", 2, early + late)
        start_again(venue, 0)
        venue.run(f"publish BTC-end --timeout 60 --api {venue.unix(0)}")
        tape = sorted([*taped(venue), "end"])
        read_up_to("BTC-end", 3, early + late)
        wanted = {
            it.name: [text for text in tape if text.startswith((*it.prefixes,) or "")] for it in early + late
        }
        for it in late:
            wanted[it.name].remove("first")
        at_once(early + late, lambda it: wait_until(lambda: len(it.read(3)) == len(wanted[it.name])))
        assert at_once(early + late, lambda it: it.read(3)) == wanted
        # 210.1
        assert all(re.match("LostOrders: .* were abandoned", it.complaint()) for it in simple)


def test_a_reader_knows_that_its_node_is_cut_off_and_leaves_it_for_one_that_is_not():
    """60.9, 79.2 and 187.6."""
    with Venue(5) as venue:
        clients, nodes = [kind(venue) for kind in CLIENTS], [venue.tcp(4), venue.tcp(1)]
        movers = [it.subscriber(nodes) for it in clients]
        at_once(movers, lambda it: it.next("live"))
        venue.run("venue remove node-4")
        with Publisher(venue.unix(4)) as publisher:
            wait_until(lambda: publisher.health and publisher.health.cut_off)
        assert all(at_once(clients, lambda it: it.subscriber(4).next("health")["cut_off"]).values())
        venue.run(f"publish end --timeout 60 --api {venue.unix(0)}")
        at_once(movers, lambda it: it.next("order", text="end"))
        healths = {
            it.name: [told["cut_off"] for told in it.told if told["type"] == "health"] for it in movers
        }
        assert all(len(it) > 1 and not it[-1] for it in healths.values()), healths
        with Tape(venue.unix(1)) as tape:
            start = tape.cursor + 4
        firsts = at_once(clients, lambda it: it.tape(nodes, start).next("block", PROMPT_S))
        assert {it["number"] for it in firsts.values()} == {start}


def test_an_archive_among_the_endpoints_holds_no_client(venue):
    """60.4 and 60.5."""
    clients, nodes = [kind(venue) for kind in CLIENTS], [archive_of(venue, 0), venue.tcp(1)]
    writers = [it.writer(nodes) for it in clients]
    at_once(writers, lambda it: (it.send(it.name), it.next("confirmed")))
    at_once(clients, lambda it: it.subscriber(nodes).next("order", text=it.name))
    venue.kill(0)
    with Tape(venue.unix(1)) as tape:
        start = tape.cursor + 4
    at_once(clients, lambda it: it.tape(nodes, start).next("block", PROMPT_S, number=start))


def test_a_near_subscriber_is_told_on_time():
    """A library says `late` while its only round trips have been slow, so it need not be the first order."""
    with Venue(1) as venue, Publisher(venue.unix(0)) as publisher:
        waiting = [kind(venue, start="now").subscriber(0) for kind in CLIENTS]
        at_once(waiting, lambda it: it.next("live"))
        deadline = time.monotonic() + PROMPT_S
        while waiting:
            assert time.monotonic() < deadline, [it.name for it in waiting]
            publisher.publish(b"buy")
            waiting = [it for it in waiting if it.next("order")["arrival"] != "on_time"]


def test_a_far_subscriber_is_never_told_on_time():
    """8.5 and 184.5."""
    with Venue(1) as venue, Way(venue.tcp(0), 0.1) as far, Publisher(venue.unix(0)) as publisher:
        subscribers = [kind(venue, start="now").subscriber([far.address]) for kind in CLIENTS]
        at_once(subscribers, lambda it: it.next("live"))
        for _ in range(20):
            publisher.publish(b"buy"), time.sleep(0.05)
        arrivals = at_once(subscribers, lambda it: {it.next("order")["arrival"] for _ in range(20)})
    assert arrivals == dict.fromkeys(arrivals, {"late"})


@pytest.mark.parametrize("ms", [0, HOUR_MS])
def test_an_order_that_waited_for_its_program_is_late_however_the_nodes_clock_has_stepped(step, ms):
    """3.10 and 20.2."""
    with Venue(1) as venue:
        subscribers = [kind(venue, start="now").subscriber(0) for kind in CLIENTS]
        at_once(subscribers, lambda it: it.next("live")), time.sleep(0.6)
        pause(*(it.process for it in subscribers)), step(ms)
        venue.run(f"publish quote --timeout 60 --api {venue.unix(0)}"), time.sleep(0.3)
        resume(*(it.process for it in subscribers))
        arrivals = at_once(subscribers, lambda it: it.next("order")["arrival"])
    assert "on_time" not in arrivals.values(), arrivals


def test_a_reader_goes_on_when_its_node_comes_back_with_an_empty_disk(venue):
    clients = [kind(venue, prefixes) for kind in CLIENTS for prefixes in ((), ["BTC"])]
    tapes, subscribers = [it.tape(1, start=0) for it in clients], [it.subscriber(1) for it in clients]

    def read(text):
        venue.run(f"publish {text} --timeout 60 --api {venue.unix(0)}")
        at_once(tapes, lambda it: it.until(lambda block: block["orders"]))
        at_once(subscribers, lambda it: it.next("order"))

    read("BTC-before"), venue.kill(1), venue.wipe(1), venue.start(1), read("BTC-after")
    for tape in tapes:
        assert [it["number"] for it in tape.told] == list(range(len(tape.told))), tape.name
    for it in tapes + subscribers:
        texts = [
            order["text"] for told in it.told for order in told.get("orders", [told]) if order.get("text")
        ]
        assert texts == ["BTC-before", "BTC-after"], it.name


def test_a_reader_on_a_slow_link_gets_past_a_large_block():
    """210.7. As JSON, one part of the block takes over the limit of silence."""
    venue = Venue(1)
    venue.set_tape(auction_ms=1000)
    with venue, Way(venue.tcp(0), 0, bytes_per_s=125_000) as slow, Publisher(venue.unix(0)) as publisher:
        for order in [publisher.submit(bytes(4000), timeout_s=60) for _ in range(46)]:
            order.confirmed()

        def read(tape):
            tape.until(lambda _: sum(len(it["orders"]) for it in tape.told) == 46)

        at_once([kind(venue).tape([slow.address], start=0) for kind in CLIENTS], read)


def test_a_failure_to_connect_names_its_cause():
    """210.8."""
    venue = Secure(2)
    venue.run("token add one --scope read --connections 1 --config 0.toml")
    venue.certify("other")
    with venue, Tape(venue.endpoint, **venue.as_("one")):

        def fail(client):
            for token, endpoint, ca_file, cause in [
                ("read", spare_address(), "api.crt", "refused|ECONNREFUSED"),
                ("read", venue.endpoint, "other.crt", "certificate.* not trusted"),
                ("read", venue.tcp(0), "api.crt", "tls:|wss:"),
                ("read", f"tls:{venue.tcp(1)}", "api.crt", "not speak TLS"),
                ("one", venue.endpoint, "api.crt", "full|no room|as many"),
            ]:
                client.as_(token).ca_file = venue.directory / ca_file
                assert re.search(cause, client.tape([endpoint]).complaint()), cause

        at_once([kind(venue) for kind in CLIENTS], fail)


@pytest.mark.slow
def test_readers_are_told_truly_what_a_node_has_retired():
    """181.13, 183.10, 187.4 and 210.1. A node keeps everything for 90 s."""
    venue = Venue(3)
    for node in 0, 1:
        config = venue.directory / f"{node}.toml"
        config.write_text(
            re.sub(r"(?m)^(# )?retention_mib = .*", f"retention_mib = {1 + 7 * node}", config.read_text())
        )
    with venue, Publisher(venue.unix(2)) as publisher:
        clients = [kind(venue) for kind in CLIENTS]
        filtered = [kind(venue, ["BTC"]) for kind in CLIENTS]
        publisher.publish(b"BTC first"), time.sleep(2)
        since_ns = time.time_ns()
        with Tape(venue.unix(2), since_ns=since_ns) as tape:
            covering = next(iter(tape)).number

        def first_at(node):
            try:
                with Tape(venue.unix(node), start=0) as tape:
                    return next(iter(tape)).number
            except TooOld as error:
                return error.first

        def has_a_gap():
            with Subscriber(venue.unix(0), start="beginning") as subscriber:
                return any(isinstance(subscriber.receive(0.1), Gap) for _ in range(20))

        def read_with_no_gap(client):
            events = list(client.events(0))
            assert "gap" not in [it["type"] for it in events]

        deadline = time.monotonic() + 400
        while not (0 < first_at(1) < first_at(0) > covering + 2 and has_a_gap()):
            assert time.monotonic() < deadline
            [publisher.submit(b"ETH" + os.urandom(1000).hex().encode(), timeout_s=60) for _ in range(100)][
                -1
            ].confirmed()
            at_once(filtered, read_with_no_gap), time.sleep(1)
        at_once(filtered, read_with_no_gap)

        for nodes in (0, 1), (1, 0):
            told = at_once(
                clients, lambda it, nodes=nodes: it.tape(list(map(venue.tcp, nodes)), 0).complaint()
            )
            assert all(
                int(re.findall(r"begins at block (\d+)", it)[-1]) <= first_at(1) for it in told.values()
            ), told
        firsts = at_once(
            clients, lambda it: it.tape([venue.tcp(0), venue.tcp(2)], since_ns=since_ns).next("block")
        )
        assert {it["number"] for it in firsts.values()} == {covering}
        for kind in Python, JavaScript:
            assert re.match(
                "LostOrders: .* may be missing", kind(venue).subscriber(0, only_orders=True).complaint()
            )
