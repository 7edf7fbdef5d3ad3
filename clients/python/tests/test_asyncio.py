"""The same classes, used from coroutines."""

import asyncio
from contextlib import suppress

import pytest
from venue import PATIENCE_S, Venue

from evencast import Order, Publisher, Refused, Subscriber, Tape, Writer


def test_coroutines_publish_and_read_across_cancellations_and_a_restart() -> None:
    orders = [b"%d" % it for it in range(200)]

    async def publish(venue: Venue) -> None:
        with await asyncio.to_thread(Writer, "maker", venue.unix(0), lease_s=60) as writer:
            numbers = await asyncio.gather(*(writer.submit(it) for it in orders[:100]))
            assert numbers == sorted(set(numbers))
        await asyncio.to_thread(venue.kill, 0)
        await asyncio.to_thread(venue.start, 0)
        await asyncio.to_thread(venue.await_ready, 0)
        with Publisher(venue.unix(0)) as publisher:
            for order in orders[100:]:
                pending = publisher.submit(order)
            assert await pending == pending.confirmed()
            with pytest.raises(Refused):
                await publisher.submit(b"x" * 5000)

    async def read(reader: Tape | Subscriber) -> list[bytes]:
        got: list[bytes] = []
        while len(got) < len(orders):
            with suppress(TimeoutError):
                async with asyncio.timeout(0.003):
                    async for it in reader:
                        new = [it] if isinstance(it, Order) else getattr(it, "orders", [])
                        got += [order.data for order in new if order.data]
        return got

    async def main(venue: Venue) -> None:
        with Tape(venue.unix(0)) as tape, Subscriber(venue.unix(0)) as subscriber:
            async with asyncio.timeout(3 * PATIENCE_S):
                _, *got = await asyncio.gather(publish(venue), read(tape), read(subscriber))
            assert got == [orders, orders]
            asyncio.get_running_loop().call_later(0.05, tape.close)
            assert not [it async for it in tape if it.orders]

    with Venue(1) as venue:
        asyncio.run(main(venue))
