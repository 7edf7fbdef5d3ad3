"""Shared by the scripts here: the venue of core_finds/rig.py, with the Python library and a trader's link."""

import queue
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import evencast

sys.path.append(str(Path(__file__).resolve().parents[1] / "core_finds"))
import rig


def api(n):
    return f"unix:/run/w/{n}.sock"


def venue(size=4, *edits):
    """Each edit is the arguments of one `evencast venue`."""
    rig.found(size)
    for edit in edits:
        rig.ec("venue", *edit.split())
    everyone = range(1, size + 1)
    rig.start(*everyone)
    rig.need(rig.ready(*everyone, limit=60), "every node takes orders")
    rig.need(all(rig.confirm(n, b"first") for n in everyone), "every node confirms an order")


def command(*words, **options):
    return subprocess.run([rig.BINARY, *map(str, words)], capture_output=True, text=True, **options)


def thread(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def outcome(pending):
    try:
        pending.confirmed()
    except evencast.Refused as error:
        return f"refused as {error.reason}"
    except evencast.EvencastError as error:
        return type(error).__name__
    return "confirmed"


def taped(n):
    """Every order on node n's tape, up to now."""
    orders, now_ns = [], time.time_ns()
    with evencast.Tape(api(n), start=0) as tape:
        for block in tape:
            orders += block.orders
            if block.end_ns >= now_ns:
                break
    return orders


class Link:
    """A TCP proxy to the first of `nodes` that takes a connection. Clear `flowing` to hold all bytes up."""

    def __init__(self, *nodes, round_trip_s=0.0):
        listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{listener.getsockname()[1]}"
        self.nodes, self.round_trip_s, self.sockets = nodes, round_trip_s, []
        self.flowing = threading.Event()
        self.flowing.set()
        thread(self._serve, listener)

    def cut(self, sockets=None):
        """Ends the open connections, and drops the bytes that are on their way."""
        for it in sockets or self.sockets[:]:
            with suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)

    def _serve(self, listener):
        while True:
            client = listener.accept()[0]
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for n in self.nodes:
                with suppress(OSError):
                    node = rig.dial(n, b"", timeout=None)
                    break
            else:
                client.close()
                continue
            self.sockets += client, node
            for source, sink in (client, node), (node, client):
                line = queue.Queue(1024)
                thread(self._take, source, line)
                thread(self._give, line, source, sink)

    def _take(self, source, line):
        with suppress(OSError):
            while data := source.recv(65536):
                line.put((time.time() + self.round_trip_s / 2, data))
        line.put(None)

    def _give(self, line, source, sink):
        with suppress(OSError):
            for due, data in iter(line.get, None):
                time.sleep(max(0, due - time.time()))
                self.flowing.wait()
                sink.sendall(data)
        self.cut([source, sink])
