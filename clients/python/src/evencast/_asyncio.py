"""Lets a coroutine wait for what the blocking classes do. A cancellation loses nothing, since all reading is
done in the coroutine's own thread, between its waits."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from ._connection import Connection
from ._pending import Gate

_Event = TypeVar("_Event")
# Nothing wakes a reader that is looking for a node, or whose node has gone silent.
_SEARCHING_S, _CONNECTED_S = 0.02, 0.25


async def next_event(
    receive: Callable[[float], _Event | None],
    link: Callable[[], Connection | None],
    is_closed: Callable[[], bool],
) -> _Event | None:
    """`None` once the reader is closed."""
    loop = asyncio.get_running_loop()
    # Other tasks get their turn during a long replay.
    await asyncio.sleep(0)
    while (event := receive(0)) is None and not is_closed():
        woken, connection = loop.create_future(), link()
        timer = loop.call_later(_CONNECTED_S if connection else _SEARCHING_S, _settle, woken)
        # Another task may close the reader meanwhile, and its descriptor may then be given out again.
        twin = connection.duplicate() if connection else None
        try:
            if twin:
                loop.add_reader(twin, _settle, woken)
            await woken
        finally:
            timer.cancel()
            if twin:
                loop.remove_reader(twin)
                twin.close()
    return event


async def until(is_done: Callable[[], bool], gates: list[Gate]) -> None:
    """Another thread releases each of the `gates` once `is_done` may have become true."""
    while not is_done():
        gates.append(gate := _Gate())
        if not is_done():
            await gate.woken


class _Gate:
    def __init__(self) -> None:
        self.woken: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    def release(self) -> None:
        # The loop may have ended.
        with suppress(RuntimeError):
            self.woken.get_loop().call_soon_threadsafe(_settle, self.woken)


def _settle(woken: asyncio.Future[None]) -> None:
    if not woken.done():
        woken.set_result(None)
