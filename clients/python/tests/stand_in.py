"""A node that a test scripts. It confirms every order at once, and gives each subscriber the same frames."""

import socket
import struct
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

from evencast._wire import _frame as frame

HEALTH = frame(0x11, bytes([0, 1, 1, 0, 1, 1]))


def order(sequence: int, id: int) -> bytes:
    return frame(0x31, struct.pack("<HQ16sQQB", 7, sequence, id.to_bytes(16), 0, 0, 3) + b"x" * 100)


class StandIn:
    def __init__(self, endpoint: str) -> None:
        self.endpoint = endpoint
        # Each with the position past it.
        self.feed: list[tuple[int, bytes]] = []
        self.orders: list[tuple[int, bytes]] = []
        # The type of each request, and what a hello gets.
        self.kinds: list[int] = []
        self.greeting = frame(0x10, b"\1\0\1\0test") + HEALTH + frame(0x12, bytes(8))
        self.greets = threading.Event()
        self.greets.set()
        self.streams: list[socket.socket] = []

    def cut(self) -> None:
        for stream in self.streams:
            with suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)

    def accept(self, listener: socket.socket) -> None:
        with suppress(OSError):
            while stream := listener.accept()[0]:
                self.streams.append(stream)
                threading.Thread(target=self.serve, args=[stream], daemon=True).start()

    def serve(self, stream: socket.socket) -> None:
        with stream, stream.makefile("rb") as requests, suppress(OSError):
            requests.read(4)
            while body := requests.read(int.from_bytes(requests.read(4), "little")):
                kind, body = body[0], body[1:]
                self.kinds.append(kind)
                if kind == 0x01:
                    self.greets.wait()
                    stream.sendall(self.greeting)
                elif kind == 0x02:
                    self.orders.append((int.from_bytes(body[:16]), body[16:]))
                    stream.sendall(b"".join(frame(it, body[:16] + bytes(8)) for it in (0x20, 0x21)))
                elif kind == 0x04:
                    next = dict(struct.iter_unpack("<HQ", body)).get(7, 0)
                    stream.sendall(frame(0x30, body))
                    stream.sendall(b"".join(it for past, it in self.feed if past > next))


@contextmanager
def stand_in() -> Iterator[StandIn]:
    with TemporaryDirectory() as directory, socket.socket(socket.AF_UNIX) as listener:
        listener.bind(path := str(Path(directory, "api.sock")))
        listener.listen()
        node = StandIn(f"unix:{path}")
        threading.Thread(target=node.accept, args=[listener], daemon=True).start()
        try:
            yield node
        finally:
            node.greets.set()
            node.cut()
            listener.shutdown(socket.SHUT_RDWR)
