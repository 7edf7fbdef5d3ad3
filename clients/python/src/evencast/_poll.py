"""Waits for sockets. Python on Windows has no `select.poll`, and eventlet takes it away."""

import select

READ, WRITE = getattr(select, "POLLIN", 1), getattr(select, "POLLOUT", 4)


class _Select:
    """Only a fallback, since `select.select` takes no descriptor from 1024 on."""

    def __init__(self) -> None:
        self._masks: dict[int, int] = {}

    def register(self, descriptor: int, mask: int) -> None:
        self._masks[descriptor] = mask

    def poll(self, timeout_ms: float) -> list[tuple[int, int]]:
        writers = [it for it, mask in self._masks.items() if mask & WRITE]
        readable, writable, _ = select.select(list(self._masks), writers, [], timeout_ms / 1000)
        return [(it, READ * (it in readable) | WRITE * (it in writable)) for it in {*readable, *writable}]


def new_poll() -> "select.poll | _Select":
    return select.poll() if hasattr(select, "poll") else _Select()
