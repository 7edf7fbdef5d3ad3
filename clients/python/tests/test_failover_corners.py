"""Retries, expiries and archives beside writers and several endpoints, against real nodes."""

import ctypes
import signal
import subprocess
import sys
import time
from contextlib import suppress

import pytest
from venue import PATIENCE_S, Venue, spare_address
from ways import Mute

from evencast import EvencastError, OutcomeUnknown, Publisher, Subscriber, Tape, Writer

ARCHIVE = 9


def require(holds, otherwise):
    if not holds:
        pytest.fail(otherwise)


def times_counted(venue, data):
    with Publisher(venue.unix(0)) as publisher:
        publisher.wait_ready(PATIENCE_S)
        publisher.publish(b"end")
    counted = []
    with Tape(venue.unix(0), start=0) as tape:
        for block in tape:
            counted += [order.data for order in block.orders if not order.void]
            if b"end" in counted:
                break
    return counted.count(data)


def archive_of(venue, node):
    address = spare_address()
    (venue.directory / "archive.toml").write_text(
        'version = 1\nvenue_file = "venue.toml"\ndata_dir = "archive"\n'
        f'[[source]]\napi = "{venue.tcp(node)}"\n[api]\nlisten = ["{address}"]\n'
    )
    venue.launch(ARCHIVE, "archive", "archive")
    return address


def test_settling_a_writers_unknown_order_does_not_double_it(venue):
    with Writer("maker", venue.unix(0), lease_s=60, silence_limit_s=PATIENCE_S) as writer:
        venue.processes[0].send_signal(signal.SIGSTOP)
        with pytest.raises(OutcomeUnknown) as unknown:
            writer.publish(b"buy", timeout_s=1)
        venue.processes[0].send_signal(signal.SIGCONT)
        writer.publish(b"later")
    with Publisher(venue.unix(0)) as publisher, suppress(EvencastError):
        publisher.publish(b"buy", retry_of=unknown.value.id, timeout_s=10)
    require(times_counted(venue, b"buy") <= 1, "the order counts twice")


def test_a_writer_takes_no_id_that_another_may_have_used(venue):
    with Writer("maker", venue.unix(0), lease_s=60) as writer, pytest.raises(ValueError, match="ids itself"):
        writer.publish(b"buy", id=7)


def test_orders_gives_a_confirmed_order_that_its_node_fetched_after_the_expiry(venue):
    venue.kill(3)
    with Publisher(venue.unix(0)) as publisher:
        publisher.publish(b"quote", expires_in_s=5)
        publisher.publish(b"plain")
    time.sleep(5)
    venue.start(3)
    with Subscriber(venue.unix(3), start="beginning") as subscriber:
        require(next(subscriber.orders()).data == b"quote", "a confirmed order is skipped")


def test_a_publisher_passes_over_an_archive_among_its_endpoints(venue):
    sequence = None
    with Publisher([archive_of(venue, 0), venue.tcp(1)]) as publisher, suppress(EvencastError):
        sequence = publisher.publish(b"buy")
    require(sequence, "it stays at the archive")


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_lease_outlasts_one_long_call(nodes):
    with (
        Venue(1) as venue,
        Mute() as hung,
        Writer(
            "maker", [hung.address, venue.unix(0)][-nodes:], lease_s=2, silence_limit_s=PATIENCE_S
        ) as writer,
    ):
        # It keeps the interpreter's lock until the tape has gone on for longer than the lease.
        script = f"sleep 4; {venue.binary} publish tick --timeout 60 --api {venue.unix(0)}"
        require(ctypes.PyDLL(None).system(script.encode()) == 0, "the tape has stopped")
        writer.publish(b"after", timeout_s=60)


def test_a_lease_outlasts_a_long_call_after_refused_and_stale_orders():
    with (
        Venue(1, rules={"max_orders_per_s": 100}) as venue,
        Writer("maker", venue.unix(0), lease_s=3, silence_limit_s=PATIENCE_S) as writer,
    ):
        orders = [writer.submit(b"quote", timeout_s=60) for _ in range(250)]
        writer.submit(b"stale", timeout_s=0)
        ctypes.PyDLL(None).sleep(6)
        numbers = [*(it.confirmed() for it in orders), writer.publish(b"after", timeout_s=60)]
        assert numbers == sorted(set(numbers))


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_it_lapses_if_the_process_dies_or_freezes_in_that_call(fault):
    script = (
        "import ctypes, sys, evencast; writer = evencast.Writer('maker', sys.argv[1], lease_s=2); "
        "print(writer.number, flush=True); ctypes.PyDLL(None).sleep(600)"
    )
    with (
        Venue(1) as venue,
        subprocess.Popen([sys.executable, "-c", script, venue.unix(0)], stdout=subprocess.PIPE) as program,
    ):
        try:
            number = int(program.stdout.readline())
            time.sleep(1)
            program.send_signal(fault)
            with Writer("maker", venue.unix(0), lease_s=5, standby=True, timeout_s=PATIENCE_S) as standby:
                assert standby.number > number
        finally:
            program.kill()
