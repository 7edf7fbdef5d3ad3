"""Keeps a write to a node that has gone from killing a program that has given SIGPIPE its default action."""

import signal
import socket
import ssl
from collections.abc import Iterator
from contextlib import contextmanager

_NO_SIGNAL = getattr(socket, "MSG_NOSIGNAL", 0)


@contextmanager
def held() -> Iterator[None]:
    """For writes that take no flag, as those of TLS. They then fail with `BrokenPipeError` alone."""
    if not hasattr(signal, "sigtimedwait") or signal.getsignal(signal.SIGPIPE) is signal.SIG_IGN:
        yield
        return
    before = signal.pthread_sigmask(signal.SIG_BLOCK, [])
    try:
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGPIPE])
        yield
    finally:
        if signal.SIGPIPE not in before:
            signal.sigtimedwait([signal.SIGPIPE], 0)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGPIPE])


def send(stream: socket.socket, data: bytes | bytearray) -> int:
    if not isinstance(stream, ssl.SSLSocket):
        return stream.send(data, _NO_SIGNAL)
    with held():
        return stream.send(data)
