"""What ordinary hosts do to a node and its clients."""

import resource
import subprocess
import sys
import time

import pytest
from secure import Secure, wait_until
from venue import Venue

import evencast

WRITES_TO_A_DEAD_NODE = """
import os, signal, sys, time
from evencast._connection import Connection, Target
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
endpoint, token, ca_file, node = sys.argv[1:]
connection = Connection(Target(endpoint, token, 30, ca_file))
os.kill(int(node), signal.SIGKILL)
for _ in range(50):
    connection.send(b"x")
    time.sleep(0.01)
"""


@pytest.mark.parametrize("is_secure", [False, True])
def test_a_write_to_a_node_that_has_died_raises_no_signal(is_secure: bool) -> None:
    with Secure() as venue:
        endpoint, terms = venue.endpoint if is_secure else venue.unix(0), venue.as_("publish")
        arguments = [endpoint, terms["credential"], str(terms["ca_file"]), str(venue.processes[0].pid)]
        subprocess.run([sys.executable, "-c", WRITES_TO_A_DEAD_NODE, *arguments], check=True)


def test_a_node_takes_a_limit_on_its_files_for_a_full_disk() -> None:
    with Venue(1) as venue, evencast.Publisher(venue.unix(0)) as publisher:
        resource.prlimit(venue.processes[0].pid, resource.RLIMIT_FSIZE, (20_000, 20_000))
        for _ in range(20):
            publisher.submit(b"x" * 4000)
        node = venue.processes[0]
        wait_until(lambda: node.poll() is not None or not (publisher.health and publisher.health.disk_ok))
        assert node.poll() is None


def test_a_certificate_is_named_before_it_expires_and_a_running_client_takes_the_renewed_one() -> None:
    with Secure() as venue:
        assert "certificate expires at" in venue.command("status", "metrics")[1]
        gauge = venue.page("/metrics", "metrics")[1].split(
            "\nevencast_certificate_expiry_timestamp_seconds "
        )[1]
        assert 0 < float(gauge.split()[0]) - time.time() < 14 * 86400
        wait_until(lambda: "certificate expires at" in (venue.directory / "0.log").read_text())
        options = f"--api {venue.endpoint} --credential-file read.token --ca-file api.crt"
        command = [str(venue.binary), *f"tape --from 0 --json --count 1 {options}".split()]
        with subprocess.Popen(command, cwd=venue.directory, stdout=subprocess.PIPE, text=True) as reader:
            assert reader.stdout and reader.stdout.readline()
            venue.certify("api")
            venue.kill(0)
            venue.start(0)
            venue.await_ready(0)
            assert venue.command("publish renewed", "publish")[0] == 0
            assert "renewed" in reader.stdout.read()
