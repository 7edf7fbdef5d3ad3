"""Subscribers whose node does part of the work: it filters their orders, or keeps their cursor."""

import json
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import pytest
from test_javascript import run_node
from test_other_interfaces import hear, stream
from venue import Venue
from websockets.sync.client import connect

from evencast import Publisher, Subscriber, Writer

# It starts again from its saved place after every 150 orders.
READS = """
let [start, count] = ["now", 0];
for (let last = ""; last !== "BTC end"; ) {
  const subscriber = await Subscriber.connect(urls, { start, prefixes: JSON.parse(process.argv[3]) });
  if (!count) print("ready");
  for await (const { text } of subscriber.orders()) {
    print((last = text));
    if (++count % 150 === 0 || last === "BTC end") subscriber.close();
  }
  start = subscriber.save();
}
process.stdout.write("", () => process.exit());
"""
IS_REFUSED = """
for (const options of JSON.parse(process.argv[3])) {
  print(await Subscriber.connect(urls, options).then((it) => it.close() ?? "done", (it) => it.message));
}
"""


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_each_has_its_orders_once_when_its_node_and_the_writers_fails(fault: int) -> None:
    venue, texts = Venue(4), [f"{'BTC' if it % 3 else 'ETH'} {it}" for it in range(600)] + ["BTC end"]
    wanted = [it for it in texts if it.startswith("BTC")]
    venue.name_firm(0, 1)
    urls, api = f"ws://{venue.tcp(0)},ws://{venue.tcp(2)}", f"{venue.unix(0)},{venue.unix(2)}"
    words = f"subscribe --api {api} --from beginning --json --prefix BTC --prefix XRP".split()
    with (
        venue,
        run_node(READS, urls, "", "[]") as whole,
        run_node(READS, urls, "", '["BTC", "XRP"]') as filtered,
        subprocess.Popen([venue.binary, *words], stdout=subprocess.PIPE) as command,
        Subscriber(api, prefixes=[b"BTC", b"XRP"]) as subscriber,
        Writer("maker", [venue.unix(0), venue.unix(1)], lease_s=60) as writer,
        ThreadPoolExecutor() as pool,
    ):
        try:
            assert whole.stdout and filtered.stdout and command.stdout
            assert whole.stdout.readline() == filtered.stdout.readline() == '"ready"\n'
            by_python = pool.submit(
                list, islice((it.data.decode() for it in subscriber.orders()), len(wanted))
            )
            for text in texts[:300]:
                writer.submit(text.encode(), timeout_s=60)
            # These have been shown and are seldom on the tape yet, so the writer sends them again.
            first = [whole.stdout.readline() for _ in range(100)]
            venue.processes[0].send_signal(fault)
            for text in texts[300:]:
                writer.submit(text.encode(), timeout_s=60)
            assert [json.loads(it) for it in first + whole.stdout.readlines()] == texts
            assert [json.loads(it) for it in filtered.stdout] == wanted
            assert by_python.result() == wanted
            orders = (it for it in map(json.loads, command.stdout) if "text" in it and not it.get("repeat"))
            assert [it["text"] for it in islice(orders, len(wanted))] == wanted
        finally:
            subscriber.close()
            for process in whole, filtered, command:
                process.kill()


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


def test_it_leaves_a_node_that_is_cut_off_for_one_that_is_not() -> None:
    with (
        Venue(5) as venue,
        run_node(FOLLOWS, f"ws://{venue.tcp(4)},ws://{venue.tcp(1)}", "", "now") as program,
    ):
        try:
            told = (json.loads(it)[0] for it in program.stdout or ())
            assert next(told) == "live"
            venue.run("venue remove node-4")
            assert "disconnected" in told
            venue.run(f"publish end --timeout 60 --api {venue.unix(0)}")
            assert "order" in told
        finally:
            program.kill()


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
