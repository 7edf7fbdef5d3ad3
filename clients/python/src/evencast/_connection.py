"""One binary stream to a node."""

import errno
import http.client
import os
import socket
import ssl
import struct
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from enum import IntEnum
from pathlib import Path
from typing import TypeAlias, TypeGuard

from . import _sigpipe, _tls, _wire
from ._errors import Rejected
from ._events import Health, Refusal
from ._poll import READ, WRITE, new_poll

DEFAULT_ENDPOINT = "127.0.0.1:7411"
_ONE_READ = (64 * 1024,)
_PAGE_TIMEOUT_S = 5.0

Endpoints: TypeAlias = str | Sequence[str] | None


class Fitness(IntEnum):
    UNFIT = 1
    # It takes orders, but gets no blocks that confirm them. That may be so at every node.
    STALLED = 2
    FIT = 3


@dataclass(frozen=True)
class Target:
    endpoint: Endpoints
    credential: str | None = field(repr=False)
    silence_limit_s: float
    ca_file: _tls.CaFile = None

    def __post_init__(self) -> None:
        if self.credential is None and (file := os.environ.get("EVENCAST_CREDENTIAL_FILE")):
            try:
                object.__setattr__(self, "credential", Path(file).read_text("utf-8-sig").strip())
            except OSError as error:
                raise ValueError(f"cannot read EVENCAST_CREDENTIAL_FILE: {error}") from None

    def endpoints(self) -> list[str]:
        if not (self.endpoint is None or isinstance(self.endpoint, str)):
            if not self.endpoint:
                raise ValueError("the list of endpoints is empty")
            return list(self.endpoint)
        text = self.endpoint or os.environ.get("EVENCAST_API") or DEFAULT_ENDPOINT
        parts = [part.strip() for part in text.split(",")]
        # Every endpoint has a colon, and a socket's path may have a comma.
        return parts if all(":" in part for part in parts) else [text]

    def each(self) -> list["Target"]:
        """One for each endpoint. A mistyped one is refused now, and not when it is needed."""
        for endpoint in (endpoints := self.endpoints()):
            if not endpoint.startswith("unix:"):
                _address(endpoint)
        return [replace(self, endpoint=[it]) for it in endpoints]

    def dial(self) -> socket.socket:
        endpoint = self.endpoints()[0]
        if endpoint.startswith("unix:"):
            stream = socket.socket(socket.AF_UNIX)
            try:
                stream.settimeout(self.silence_limit_s)
                stream.connect(endpoint.removeprefix("unix:"))
            except OSError:
                stream.close()
                raise
            return stream
        host, port = _address(endpoint)
        stream = socket.create_connection((host, port), self.silence_limit_s)
        # While the node is down the kernel may give its port to this end, which joins the socket to itself.
        if stream.getsockname() == stream.getpeername():
            # Lingering would keep the node from its port.
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            stream.close()
            raise ConnectionRefusedError(errno.ECONNREFUSED, os.strerror(errno.ECONNREFUSED))
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return _tls.secure(stream, host, self.ca_file) if endpoint.startswith("tls:") else stream


def _address(endpoint: str) -> tuple[str, int]:
    host, _, port = endpoint.removeprefix("tls:").rpartition(":")
    if not (host and port.isdecimal() and int(port) < 2**16) or "/" in host:
        raise ValueError(f"{endpoint!r} is neither ADDRESS:PORT nor tls:HOST:PORT nor unix:PATH")
    return host.strip("[]"), int(port)


def is_the_nodes(error: BaseException) -> TypeGuard[OSError | Rejected]:
    """Whether an open connection raised it. A signal's handler may raise a `TimeoutError` there too."""
    return isinstance(error, Rejected | ConnectionError) or (
        isinstance(error, OSError) and error.errno is not None
    )


def get_page(
    path: str, endpoint: Endpoints, credential: str | None, ca_file: _tls.CaFile = None
) -> tuple[int, str]:
    """The HTTP status and the body."""
    target = Target(endpoint, credential, _PAGE_TIMEOUT_S, ca_file)
    # A proxy may pick the node by the host.
    place = ("localhost", None) if (first := target.endpoints()[0]).startswith("unix:") else _address(first)
    connection = http.client.HTTPConnection(*place)
    connection.sock = target.dial()
    try:
        headers = {"Authorization": f"Bearer {credential.strip()}"} if credential else {}
        with _sigpipe.held():
            connection.request("GET", path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode().strip()
    finally:
        connection.close()


class Connection:
    """Raises `OSError` where connecting again may help, and `Rejected` where it would not.

    A signal's handler may raise in any of its methods. No byte is then lost or sent twice.
    """

    def __init__(self, target: Target) -> None:
        self.fitness, self.is_an_archives = Fitness.FIT, False
        self.messages: deque[_wire.Message] = deque()
        self._silence_limit_s = target.silence_limit_s
        self._input: list[bytes] = []
        self._is_decoded = True
        # What the next `send` writes first.
        self.output = bytearray()
        self._is_in_transit = False
        self._closed: _wire.Closed | None = None
        self._process = os.getpid()
        self._socket = target.dial()
        self._socket.setblocking(False)
        self._opened = self._heard = time.monotonic()
        self._poll = new_poll()
        try:
            self.send(_wire.hello(target.credential or ""))
            welcome = self.receive()
            if not isinstance(welcome, _wire.Welcome):
                raise Rejected("this is no Evencast node")
            self.messages.appendleft(first := self.receive())
        except BaseException as error:
            self.close()
            if isinstance(error, OSError) and b"".join(self._input).startswith(_tls.ALERT):
                raise Rejected("that port speaks only TLS, so write it as tls:HOST:PORT") from None
            raise
        self.welcome = welcome
        if isinstance(first, Health):
            self.handle_health(first)

    def handle_health(self, health: Health) -> None:
        self.is_an_archives = health.refusal is Refusal.READ_ONLY
        if health._is_unfit() and not (self.is_an_archives and health.caught_up):
            self.fitness = Fitness.UNFIT
        else:
            self.fitness = Fitness.FIT if health.confirming else Fitness.STALLED

    def close(self) -> None:
        # A forked child holds the socket too, and must neither keep it open nor end it.
        if self._process == os.getpid():
            with suppress(OSError):
                # Beneath TLS, whose own method would let another thread read and write in the clear.
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)
        self._socket.close()

    def duplicate(self) -> socket.socket | None:
        """Another handle on the socket, only to wait on. `None` if it is closed."""
        with suppress(OSError):
            return socket.socket(fileno=os.dup(self._socket.fileno()))
        return None

    def wake_on(self, descriptor: int) -> None:
        """From now on `read` also returns when `descriptor` can be read."""
        self._poll.register(descriptor, READ)

    def send(self, frames: bytes = b"") -> None:
        """Never blocks: what the socket does not take now goes with a later call."""
        self.output += frames
        if not self.output or self._is_in_transit or self._process != os.getpid():
            return
        self._is_in_transit = True
        try:
            while self.output:
                del self.output[: _sigpipe.send(self._socket, self.output)]
        except _tls.WOULD_BLOCK:
            pass
        except (ConnectionError, ssl.SSLError):
            # The node has gone, but what it said before that is still worth reading.
            self.output.clear()
        self._is_in_transit = False

    def receive(self) -> _wire.Message:
        while not self.messages:
            self.read(self._silence_limit_s)
            self.send()
        return self.messages.popleft()

    def read(self, timeout_s: float) -> None:
        """Adds to `messages` what comes within the timeout. Returns early if `send` could go on."""
        if self._closed:
            raise self._closed.error()
        if self._is_in_transit or self._process != os.getpid():
            raise ConnectionError("a read or a write was interrupted, or the process has forked")
        if self._is_decoded and not self._fill(timeout_s):
            return
        if not self._input[-1]:
            raise ConnectionError("the node closed the connection")
        self._heard = time.monotonic()
        messages, rest = _wire.decode(b"".join(self._input))
        if messages and isinstance(last := messages[-1], _wire.Closed):
            del messages[-1]
            self._closed = last
        # Handlers run only at calls and loops, so these three happen together.
        self.messages += messages
        self._input = [rest] if rest else []
        self._is_decoded = True

    def _fill(self, timeout_s: float) -> bool:
        """False if nothing came."""
        if (descriptor := self._socket.fileno()) < 0:
            raise ConnectionError("the connection is closed")
        self._poll.register(descriptor, READ | (WRITE if self.output else 0))
        # Before the look at the socket, or a stall of this thread after it would pass for the node's silence.
        is_overdue = time.monotonic() - self._heard >= self._silence_limit_s
        if dict(self._poll.poll(0 if is_overdue else timeout_s * 1000)).get(descriptor, 0) & ~WRITE:
            reads = map(self._socket.recv, _ONE_READ)
            # TLS reads in Python, where a handler can run and lose the bytes. That ends the connection.
            self._is_in_transit = isinstance(self._socket, ssl.SSLSocket)
            with suppress(*_tls.WOULD_BLOCK):
                # One step reads the bytes and stores them, so no handler can run between the two.
                self._input += reads
                self._is_decoded = False
            self._is_in_transit = False
            if not self._is_decoded:
                return True
        if is_overdue:
            raise ConnectionError(f"the node has said nothing for {self._silence_limit_s} s")
        return False
