"""What the kernel can do to a connection. Each case runs in a network namespace of its own."""

import json
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from venue import BINARY, PATIENCE_S, Venue

import evencast


def ip(arguments: str) -> None:
    subprocess.run(["ip", *arguments.split()], check=True)


def a_client_that_reaches_itself_is_refused() -> None:
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("40000 40000")
    with pytest.raises(ConnectionRefusedError):
        evencast.Subscriber("127.0.0.1:40000")
    done = subprocess.run([BINARY, "subscribe", "--api", "127.0.0.1:40000"], capture_output=True, text=True)
    assert "refused" in done.stderr, done.stderr
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 40000))


def a_client_that_has_vanished_loses_its_place() -> None:
    with Venue(1) as venue, evencast.Subscriber(venue.tcp(0), silence_limit_s=PATIENCE_S):
        ip("rule add pref 100 lookup local")
        ip("rule del pref 0")
        ip(f"rule add pref 10 ipproto tcp dport {venue.tcp(0).split(':')[1]} blackhole")
        status, deadline = [BINARY, "status", "--json", "--api", venue.unix(0)], time.monotonic() + PATIENCE_S
        while json.loads(subprocess.run(status, capture_output=True).stdout or "{}").get("subscribers") != 0:
            assert time.monotonic() < deadline
            time.sleep(0.2)


@pytest.mark.parametrize(
    "case",
    [a_client_that_reaches_itself_is_refused.__name__, a_client_that_has_vanished_loses_its_place.__name__],
)
def test_in_a_namespace(case: str) -> None:
    environment = os.environ | {
        "PYTHONPATH": os.pathsep.join(sys.path),
        "PATH": os.environ["PATH"] + ":/usr/sbin",
    }
    subprocess.run(
        ["unshare", "--map-root-user", "--net", sys.executable, __file__, case], env=environment, check=True
    )


if __name__ == "__main__":
    ip("link set lo up")
    globals()[sys.argv[1]]()
