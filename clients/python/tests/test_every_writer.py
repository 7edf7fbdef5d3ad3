"""Each case runs through every library's writer and the command's at once, on real nodes. The tape judges."""

import os
import re
import signal
import time
from collections import Counter
from contextlib import suppress

import pytest
from every_client import CLIENTS, LIBRARIES, JavaScript, at_once
from programs import PROMPT_S, Failed
from secure import wait_until
from test_engines import read_until
from test_new_auctions import begin_auctions
from test_node_clock import FALL_MS, Falling
from venue import PATIENCE_S, Venue
from ways import Way, thread

from evencast import Opening, Publisher, Tape, Void, fetch_roster


def firm(**rules):
    """Nodes 0 and 1 are one firm."""
    venue = Venue(4, rules=rules)
    venue.name_firm(0, 1)
    return venue


def both(venue, *nodes):
    return [venue.tcp(it) for it in nodes or (0, 1)]


def pause(*processes):
    for it in processes:
        it.send_signal(signal.SIGSTOP), os.waitpid(it.pid, os.WUNTRACED)


def resume(*processes):
    for it in processes:
        it.send_signal(signal.SIGCONT)


def confirm(writer, *texts):
    writer.send(*texts)
    told = writer.outcomes(len(texts))
    assert Counter(it["type"] for it in told) == {"confirmed": len(texts)}
    return told


def blocks_so_far(venue, node, token=None):
    access = f"--credential-file {token}.token" if token else ""
    # With a rate it waits out `over_rate`, which a node can say once it has thawed and read its sockets.
    id = int(
        venue.run(f"publish last --rate 1 --timeout 60 --api {venue.unix(node)} {access}").split()[0], 16
    )
    with Tape(venue.unix(node), start=0, credential=token and venue.token(token)) as tape:
        return list(read_until(tape, lambda block: any(it.id == id for it in block.orders)))


def written(blocks, name):
    return [it for block in blocks for it in block.orders if it.data and it.writer and it.writer.name == name]


def texts_in(orders):
    return [it["text"] for it in orders if it.get("text") and not (it.get("repeat") or it.get("void"))]


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("way", ["tcp", "unix"])
def test_every_client_moves_to_its_next_node_and_no_order_is_lost_doubled_or_out_of_turn(way, fault):
    """A program must also end beside the frozen node (187.5)."""
    with firm(max_orders_per_s=2000) as venue:

        def nodes(client, second):
            """From a Unix socket, one with prefixes moves to another, and the rest move to TCP."""
            if way == "tcp" or isinstance(client, JavaScript):
                return both(venue, 0, second)
            return [venue.unix(0), venue.unix(second) if client.prefixes else venue.tcp(second)]

        readers = [kind(venue, prefixes) for kind in CLIENTS for prefixes in ((), ("BTC", "XRP"))]
        subscribers = [it.subscriber(nodes(it, 2), resume_every=600) for it in readers]
        tapes = [it.tape(nodes(it, 2), start=0) for it in readers]
        writers = [it.writer(nodes(it, 1)) for it in readers if not it.prefixes]
        texts = {
            w.name: [f"{'BTC' if it % 3 else 'ETH'} {w.name} {it}" for it in range(2000)] for w in writers
        }
        at_once(subscribers, lambda it: it.next("live")), at_once(tapes, lambda it: it.next("block"))

        at_once(writers, lambda it: it.send(*texts[it.name][:1000]))
        at_once(writers, lambda it: it.outcomes(1000 if fault == signal.SIGKILL else 1))
        # Some have been shown and are not yet on the tape, so the writers send them again.
        at_once(writers, lambda it: it.send(*texts[it.name][1000:1500]))
        if fault == signal.SIGKILL:
            subscribers[0].until(lambda it: it.get("text", "").endswith(" 1100"))
        venue.processes[0].send_signal(fault)
        at_once(writers, lambda it: (it.send(*texts[it.name][1500:]), it.outcomes(2000 - len(it.told))))
        with Publisher([venue.unix(0), venue.unix(1)]) as publisher:
            publisher.wait_ready(PATIENCE_S), publisher.publish(b"BTC end", timeout_s=60)
        at_once(subscribers, lambda it: it.next("order", text="BTC end"))
        at_once(tapes, lambda it: it.until(lambda block: "BTC end" in texts_in(block["orders"])))
        at_once(writers + subscribers + tapes, lambda it: it.finish())

        venue.processes[0].send_signal(signal.SIGCONT)
        if fault == signal.SIGKILL:
            venue.kill(0), venue.start(0)
        venue.await_ready(0)
        returned = blocks_so_far(venue, 0)
        blocks = blocks_so_far(venue, 3)
    assert blocks[: len(returned)] == returned
    for writer in writers:
        counted = [it for it in written(blocks, writer.name) if not it.void]
        assert [it.data.decode() for it in counted] == texts[writer.name], writer.name
        assert [(int(it["id"], 16), it["sequence"]) for it in writer.told] == [
            (it.id, it.sequence) for it in counted
        ]
        for field in {"Python": ["publisher"], "JavaScript": ["publisher", "time_ns"]}.get(writer.name, []):
            assert [it[field] for it in writer.told] == [getattr(it, field) for it in counted], writer.name
        assert (counted[0].publisher, counted[-1].publisher) == (venue.ids[0], venue.ids[1]), writer.name
    for reader in subscribers + tapes:
        shown = texts_in(order for it in reader.told for order in it.get("orders", [it]))
        for name, own in texts.items():
            wanted = [it for it in own if it.startswith(reader.prefixes or "")]
            assert [it for it in shown if f" {name} " in it] == wanted, reader.name


def test_a_name_has_one_writer_and_a_standby_takes_over_once_that_has_died():
    with firm() as venue:

        def follow(client):
            confirm(old := client.writer(0), "old")
            standby = client.writer(1, standby=True)
            standby.send("standby")
            confirm(old, "still")
            confirm(new := client.writer(1, lease_s=5), "new")
            old.send("fenced")
            new.kill()
            assert standby.outcomes(1)[0]["type"] == "confirmed"
            # The command may have ended before it read that line.
            old.finish(), (complaint := old.complaint())
            assert [it["type"] for it in old.told[2:]] == ["fenced"] or "fenced" in complaint

        names = at_once([it(venue) for it in CLIENTS], follow)
        blocks = blocks_so_far(venue, 2)
    for name in names:
        assert [it.data for it in written(blocks, name) if not it.void] == [
            b"old",
            b"still",
            b"new",
            b"standby",
        ]


def test_nodes_of_two_firms_are_refused_at_once():
    with firm() as venue:
        writers = [kind(venue).writer(both(venue, 0, 2)) for kind in CLIENTS]
        told = at_once(writers, lambda it: it.complaint(PROMPT_S))
        blocks = blocks_so_far(venue, 0)
    assert all("not one firm's" in it for it in told.values()), told
    assert all(told[it].startswith("Rejected: ") for it in ("Python", "JavaScript")), told
    assert not [it for block in blocks for it in block.orders if it.writer], "one has sent its opening"


def test_an_opening_expires_with_its_timeout_and_none_is_sent_while_the_tape_stands_still():
    """102.4 and 111.2."""
    venue = Venue(3)
    venue.run("venue clerks node-2")
    with venue:
        clients = [kind(venue) for kind in CLIENTS]
        running = [it.writer(0, timeout_s=7) for it in clients]
        at_once(running, lambda it: confirm(it, "before"))
        pause(venue.processes[2]), time.sleep(1)
        at_once(clients, lambda it: it.writer(0, timeout_s=2).complaint())
        resume(venue.processes[2])
        at_once(running, lambda it: confirm(it, "after"))
        openings = [
            it for block in blocks_so_far(venue, 0) for it in block.orders if isinstance(it.writer, Opening)
        ]
    assert len({it.id for it in openings}) == len(clients)
    assert all(it.expires_ns - it.instant_ns <= 7e9 for it in openings)


def test_an_opening_times_out_while_a_change_of_firm_waits_for_the_tape():
    """210.10."""
    venue = Venue(4)
    venue.run("venue clerks node-2 node-3"), venue.run("venue found")
    with venue:
        first = fetch_roster(None, venue.unix(1)).number
        pause(venue.processes[2]), venue.run("venue firm node-0 node-1")
        wait_until(lambda: fetch_roster(None, venue.unix(1)).number > first)
        told = at_once([kind(venue) for kind in CLIENTS], lambda it: it.writer(1, timeout_s=2).complaint())
    assert all("in time" in it for it in told.values()), told


def test_no_node_takes_an_order_after_its_timeout():
    """74.4."""
    with firm() as venue:

        def until_confirmed(writer):
            while (writer.send("next"), writer.outcomes(1))[1][0]["type"] != "confirmed":
                assert len(writer.told) < 60

        writers = [kind(venue).writer(0, standby=True, timeout_s=1) for kind in CLIENTS]
        at_once(writers, until_confirmed), pause(venue.processes[0])
        told = at_once(writers, lambda it: (it.send("late"), it.outcomes(1))[1][0]["type"])
        assert set(told.values()) <= {"unknown", "not_sent"}
        resume(venue.processes[0]), at_once(writers, until_confirmed)
        assert b"late" not in [it.data for block in blocks_so_far(venue, 2) for it in block.orders]


def test_a_lease_outlasts_the_venues_auctions_and_a_change_to_them():
    """91.1."""
    venue = Venue(1)
    venue.run("venue found")
    with venue, Tape(venue.unix(0)) as tape:
        clients = [kind(venue) for kind in CLIENTS]
        writers = [it.writer(0, lease_s=0.9) for it in clients]
        at_once(writers, lambda it: confirm(it, "before"))
        first = next(iter(tape)).roster
        begin_auctions(venue), next(it for it in tape if it.roster > first)
        at_once(writers, lambda it: [confirm(it, "quote") for _ in range(3)])
        at_once(clients, lambda it: confirm(it.writer(0, f"new-{it.name}", lease_s=1), "new"))
        tags = [
            it.writer
            for block in blocks_so_far(venue, 0)
            for it in block.orders
            if isinstance(it.writer, Opening)
        ]
    assert {it.lease_ms for it in tags if it.name.startswith("new")} == {3000}


def test_a_writer_ends_when_its_venue_begins_a_new_tape():
    """81.16."""
    with Venue(1) as venue:
        writers = [kind(venue).writer(0) for kind in CLIENTS]
        at_once(writers, lambda it: confirm(it, "before"))
        venue.kill(0), venue.wipe(0), venue.run("venue permit --config 0.toml"), venue.start(0)

        def end(writer):
            writer.send("after")
            with suppress(Failed):
                while (told := writer.outcomes(1)[0]["type"]) != "fenced":
                    assert told != "confirmed" and len(writer.told) < 4
                    writer.send("after")

        at_once(writers, end)


def test_a_quote_lives_no_longer_once_the_nodes_clock_is_set_back(step):
    """20.3 and 116.3."""
    with Falling() as venue:
        writers = [kind(venue).writer(0, expires_in_s=20) for kind in CLIENTS]
        at_once(writers, lambda it: confirm(it, "before"))
        step(FALL_MS), time.sleep(3)
        names = at_once(writers, lambda it: confirm(it, "after"))
        blocks = blocks_so_far(venue, 0)
    quotes = {name: written(blocks, name)[-1] for name in names}
    assert all(it.expires_ns - it.instant_ns <= 20e9 for it in quotes.values()), quotes


def test_a_quote_has_its_whole_life_though_heartbeats_have_waited_for_its_program():
    """24.3, 29.2 and 187.3."""
    with Venue(1) as venue:

        def quote(writer):
            confirm(writer, "first")
            time.sleep(1)
            for _ in range(6):
                pause(writer.process), time.sleep(0.6), resume(writer.process), time.sleep(0.02)
                confirm(writer, time.time_ns())

        names = at_once([kind(venue).writer(0, expires_in_s=20) for kind in CLIENTS], quote)
        blocks = blocks_so_far(venue, 0)
    lives_s = {
        name: [(it.expires_ns - int(it.data)) / 1e9 for it in written(blocks, name)[1:]] for name in names
    }
    assert all(min(it) > 19.9 for it in lives_s.values()), lives_s


def test_a_lease_lasts_while_its_program_reads_a_backlog():
    """187.2. The backlog takes over four leases to read."""
    with Venue(1) as venue, Publisher(venue.unix(0)) as publisher:
        [publisher.submit(b"buy", timeout_s=60) for _ in range(7000)][-1].confirmed()

        def read(client):
            program = client.subscriber(
                0, beside={"name": client.name, "lease_s": 3, "standby": False, "timeout_s": 60}
            )
            program.next("live")
            assert program.outcomes(1)[0]["type"] == "confirmed"

        at_once([kind(venue) for kind in LIBRARIES], read)


def test_a_far_writer_gets_through_again_after_its_node_has_paused():
    """79.8 and 184.6."""
    with Venue(1) as venue, Way(venue.tcp(0), 0.2) as far:
        writers = [kind(venue).writer([far.address], standby=True, timeout_s=2) for kind in CLIENTS]

        def feed():
            while any(it.process.poll() is None for it in writers):
                [it.send(time.monotonic()) for it in writers], sent.append(None), time.sleep(0.01)

        sent = []
        thread(feed)
        at_once(writers, lambda it: it.next("confirmed"))
        pause(venue.processes[0]), time.sleep(3), resume(venue.processes[0])
        later = len(sent) + 200
        at_once(
            writers, lambda it: it.until(lambda told: len(it.told) > later and told["type"] == "confirmed")
        )


def test_a_writer_over_its_rate_does_not_spend_it_on_repeats():
    """184.8. The hold keeps many accepted orders from the tape, as a long way would."""
    venue = Venue(1)
    venue.set_tape(hold_ms=500)
    for name in "all", *(it.__name__ for it in CLIENTS):
        venue.run(f"token add {name} --scope read,publish --rate 200 --config 0.toml")
    with venue.asking("all"):
        writers = [kind(venue).as_(kind.__name__).writer(0) for kind in CLIENTS]
        names = at_once(writers, lambda it: confirm(it, *range(1000)))
        blocks = blocks_so_far(venue, 0, "all")
    repeats = {name: sum(it.void is Void.REPEAT for it in written(blocks, name)) for name in names}
    assert max(repeats.values()) < 50, repeats


def test_a_busy_writer_keeps_its_lease_while_the_tape_waits():
    """184.7."""
    venue = Venue(3)
    venue.run("venue clerks node-2")
    with venue:
        writers = [kind(venue).writer(0, lease_s=3) for kind in CLIENTS]
        at_once(writers, lambda it: confirm(it, "first"))
        pause(venue.processes[2])
        at_once(writers, lambda it: it.send(*range(5000)))
        time.sleep(4), resume(venue.processes[2])
        told = at_once(writers, lambda it: Counter(outcome["type"] for outcome in it.outcomes(5000)))
    assert told == dict.fromkeys(told, Counter(confirmed=5000))


def test_a_client_gives_up_once_every_node_has_withdrawn_its_token():
    """60.6 and 184.9."""
    venue = firm()
    for name in "first", "spare":
        venue.run(f"token add {name} --scope read,publish --writers maker --config 0.toml")
    config = (venue.directory / "0.toml").read_text().replace(venue.tcp(0), venue.tcp(1))
    for own in '0.key"', '0.sock"', '"0"':
        config = config.replace(own, own.replace("0", "1"))
    (venue.directory / "1.toml").write_text(config)
    with venue.asking("first"), Tape(venue.unix(2)) as tape:
        confirm(CLIENTS[0](venue).as_("first").writer(0, "maker"), "first")
        clients = [kind(venue).as_("spare") for kind in CLIENTS]
        standbys = [it.writer(both(venue), "maker", standby=True) for it in clients]
        readers = [start(both(venue)) for it in clients for start in (it.subscriber, it.tape)]
        at_once(readers, lambda it: it.until(bool))
        openings = set()
        while len(openings) < len(standbys):
            openings |= {it.id for it in next(iter(tape)).orders if getattr(it.writer, "standby", False)}
        for node in 0, 1:
            (
                venue.run(f"token remove spare --config {node}.toml"),
                venue.processes[node].send_signal(signal.SIGHUP),
            )
        for program in standbys + readers:
            complaint = program.complaint()
            assert re.search("unauthorized|credential", complaint), program.name
