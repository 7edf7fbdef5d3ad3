"""Subscribers whose node does part of the work: it filters their orders, or keeps their cursor."""

import json
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import pytest
from test_javascript import run_node
from test_other_interfaces import hear, stream
from venue import Venue
from websockets.sync.client import connect

from evencast import Publisher, Subscriber

IS_REFUSED = """
for (const options of JSON.parse(process.argv[3])) {
  print(await Subscriber.connect(urls, options).then((it) => it.close() ?? "done", (it) => it.message));
}
"""


def test_the_node_leaves_out_the_other_orders_and_a_cursor_still_moves_past_them(venue: Venue) -> None:
    with (
        stream(venue, 0) as socket,
        Subscriber(venue.unix(0), prefixes=[b"BTC"]) as subscriber,
        Publisher(venue.unix(1)) as publisher,
    ):
        socket.send(json.dumps({"type": "select", "prefixes": ["BTC"]}))
        socket.send(json.dumps({"type": "subscribe"}))
        hear(socket, "live")
        sent = [publisher.submit(it) for it in (b"B", b"BTC 1", b"ETH 2", b"BTC 3", b"", b"ETH 5")]
        assert [hear(socket, "order")["text"] for _ in range(2)] == ["BTC 1", "BTC 3"]
        assert [it.data for it in islice(subscriber.orders(), 2)] == [b"BTC 1", b"BTC 3"]
        while subscriber.cursor[venue.ids[1]] <= sent[-1].confirmed():
            assert not hasattr(subscriber.receive(0.1), "data")
        saved = subscriber.save()
    with pytest.raises(ValueError, match="prefixes"):
        Subscriber(venue.unix(0), prefixes=[b""])

    huge = saved | {"unconfirmed": {"1": [[0, 1 << 60, 1, [1, 1, "m", 0]]]}}
    starts = [json.dumps(it) for it in (saved, saved | {"venue": "another"}, huge)]
    cases = [{"start": it} for it in (*starts, "{", starts[0] + "\n5", "later")] + [{"prefixes": [""]}]
    with run_node(IS_REFUSED, f"ws://{venue.tcp(0)}", "", json.dumps(cases)) as program:
        told = program.communicate()[0].splitlines()
    expected = [
        "done",
        "other_venue",
        "too many unconfirmed",
        "damaged",
        "damaged",
        "start is",
        "1 to 255 bytes",
    ]
    assert [part in line for part, line in zip(expected, told, strict=True)] == [True] * 7, told


FOLLOWS = """
const subscriber = await Subscriber.connect(urls, { start: process.argv[3] });
try {
  for await (const it of subscriber) {
    if (/^(order|abandoned|disconnected|live)$/.test(it.type)) print([it.type, it.text, it.repeat]);
    if (it.text === "end") subscriber.close();
  }
} catch (error) {
  print([error.constructor.name, error.message.includes("diverged")]);
}
subscriber.close();
"""


def test_one_that_has_read_another_version_undoes_it_or_fails_if_it_cannot(venue: Venue) -> None:
    with Subscriber(venue.unix(1)) as subscriber, Publisher(venue.unix(0)) as publisher:
        publisher.publish(b"buy")
        order, saved = next(subscriber.orders()), subscriber.save()
        publisher.publish(b"end")
    memory = saved["memory"][str(order.publisher)]
    memory["last"]["batch"], memory["recent"][0]["orders"] = "0" * 32, "A" * 27 + "="
    for confirmed, expected in [
        (order.sequence, [["abandoned", None, None], ["order", "buy", None], ["order", "end", None]]),
        (None, [["Rejected", True]]),
    ]:
        memory["confirmed"] = confirmed
        with run_node(FOLLOWS, f"ws://{venue.tcp(1)}", "", json.dumps(saved)) as program:
            assert [it for it in map(json.loads, program.stdout or ()) if it[0] != "live"] == expected


def test_large_bookmarks_that_wait_for_each_other_all_resume(venue: Venue) -> None:
    with Subscriber(venue.unix(0)) as subscriber:
        saved = subscriber.save()
    recent = [{"first": 0, "second": 0, "orders": "A" * 80 * 80_000}]
    memory = {str(it): {"jumps": [], "abandoned": "", "recent": recent} for it in range(100, 105)}
    text = json.dumps(saved | {"memory": memory}) + "\n" + '{"type":"live"}\n' * 200_000
    assert len(text) > 32 << 20

    def resume(_: int) -> object:
        with connect(f"ws://{venue.tcp(0)}/v1/stream", proxy=None, max_size=None) as socket:
            for at in range(0, len(text), 500_000):
                socket.send(json.dumps({"type": "bookmark", "text": text[at : at + 500_000]}))
            socket.send(json.dumps({"type": "subscribe"}))
            answer = hear(socket, "bookmark", "invalid")
            return json.loads(answer["text"])["memory"]["104"]["recent"]

    with ThreadPoolExecutor() as pool:
        assert [it == recent for it in pool.map(resume, range(3))] == [True] * 3
