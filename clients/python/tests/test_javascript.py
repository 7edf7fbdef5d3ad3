"""The JavaScript library, held against this one. Node runs it."""

import json
import random
import re
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest
from every_client import NODE
from test_engines import BOOK, read_until
from venue import PATIENCE_S, Venue
from websockets.exceptions import InvalidStatus
from websockets.sync.client import connect

from evencast import Publisher, Tape, Writer

ROOT = Path(__file__).parents[3]
IMPORTS = f"""
import {{ Subscriber, Tape, Writer }} from "{ROOT}/clients/javascript/evencast.js";
import {{ Book }} from "{ROOT}/examples/book/book.js";
const [urls, token] = [process.argv[1].split(","), process.argv[2]];
const print = (it) => console.log(JSON.stringify(it, (_, it) => (typeof it === "bigint" ? `${{it}}` : it)));
"""
READS_UNTIL_THE_END = """
const [tape, book] = [await Tape.connect(urls, { start: 0, token }), new Book()];
for await (const block of tape) {
  const orders = block.orders.map((it) => [it.sequence, it.time_ns, it.firm, it.writer?.turn, [...it.bytes]]);
  print([block.number, block.end_ns, block.hash, block.changes, orders, book.apply(block)]);
  if (block.orders.some((it) => it.text === "end")) tape.close();
}
"""
SELECTS_AND_IS_REFUSED = """
const first = async (options) => {
  const tape = await Tape.connect(urls, { token, ...options });
  try {
    for await (const block of tape) if (block.orders.length) return block.orders.map((it) => it.text);
  } finally {
    tape.close();
  }
};
for (const options of [
  { since_ns: 0n, prefixes: ["en"] }, { start: 1, parent: "0" },
  { start: 0, token: "wrong" }, { since_ns: 5 },
]) print(await first(options).catch((it) => it.constructor.name));
"""
IS_REFUSED_AND_FENCED = """
const tell = async (attempt) => print(await attempt.then(() => "done", (it) => it.constructor.name));
const long = { leaseMs: 60000, token };
await tell(Writer.open("no spaces", urls));
await tell(Writer.open("maker", urls[0], { token: "wrong" }));
const old = await Writer.open("maker", urls[0], long);
for (const attempt of [
  () => old.submit("x".repeat(4097)), () => old.submit(5), () => old.submit("x", { timeoutMs: NaN }),
  () => old.submit("stale", { expiresInMs: 1e-6 }), () => old.submit("brief", { expiresInMs: 10 }),
  () => old.submit(new Uint8Array([255, 0])),
  () => Writer.open("maker", urls[0], { ...long, standby: true, timeoutMs: 1000 }),
  () => old.submit("still"),
]) await tell(attempt());
const next = await Writer.open("maker", urls[0], long);
await tell(old.submit("fenced"));
const brief = await Writer.open("other", urls[0], { token, leaseMs: 3000 });
await brief.submit("before");
Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 5000);
await tell(brief.submit("lapsed"));
await next.submit("end");
next.close();
"""


def run_node(script: str, *arguments: str) -> "subprocess.Popen[str]":
    return subprocess.Popen(
        [*NODE, "--input-type=module", "-e", IMPORTS + script, *arguments], stdout=subprocess.PIPE, text=True
    )


def with_token(venue: Venue, origin: str = "https://desk.example") -> str:
    """Node 0 then asks for a token, and lets in the pages of that origin."""
    venue.run("token add page --scope read,publish --config 0.toml")
    config = venue.directory / "0.toml"
    config.write_text(config.read_text().replace("[api]\n", f'[api]\nallowed_origins = ["{origin}"]\n'))
    return (venue.directory / "page.token").read_text().strip()


def test_it_reads_the_same_blocks_and_makes_the_same_trades_across_a_failover() -> None:
    venue, draw = Venue(4), random.Random(1)
    token, urls = with_token(venue), f"ws://{venue.tcp(0)},ws://{venue.tcp(1)}"
    awkward = [b"\xff\0", b'"12345678901234567890\\', "caf\u00e9 \U0001f600".encode(), *[b"x" * 4000] * 60]
    with (
        venue.asking("page"),
        Publisher(venue.unix(2)) as publisher,
        run_node(READS_UNTIL_THE_END, urls, token) as reader,
    ):
        assert reader.stdout
        lines = [reader.stdout.readline()]
        with Writer("maker", venue.unix(3), lease_s=60) as writer:
            for count in range(200):
                side, source = draw.choice([b"buy", b"sell"]), draw.choice([publisher, writer])
                source.submit(b"%s %d at %d" % (side, draw.randint(1, 9), draw.randint(98, 102)))
                if count == 100:
                    source.publish(b"cancel all")
                    venue.kill(0)
        for order in awkward:
            publisher.submit(order)
        publisher.publish(b"end")
        printed = [json.loads(it) for it in lines + reader.stdout.readlines()]
        with Tape(venue.unix(1), start=0) as tape:
            blocks = list(read_until(tape, lambda it: b"end" in [order.data for order in it.orders]))
        command = [sys.executable, str(BOOK), str(venue.directory / "book.json"), "--api", venue.unix(1)]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as book:
            trades = [json.loads(line)["trades"] for _, line in zip(blocks, book.stdout or (), strict=False)]
            book.kill()
        assert any(trades) and len(printed) == len(blocks)
        for block, made, got in zip(blocks, trades, printed, strict=True):
            orders = [
                [
                    str(it.sequence),
                    str(it.time_ns),
                    it.firm,
                    (turn := getattr(it.writer, "turn", None)) and str(turn),
                    [*it.data],
                ]
                for it in block.orders
            ]
            assert got == [
                block.number,
                str(block.end_ns),
                block.hash,
                list(map(vars, block.changes or ())),
                orders,
                made,
            ]
        venue.start(0)
        with run_node(SELECTS_AND_IS_REFUSED, f"ws://{venue.tcp(0)}", token) as other:
            told = [json.loads(it) for it in other.stdout or ()]
        assert told == [["end"], "Rejected", "Rejected", "TypeError"]


def test_its_writer_tells_each_outcome_as_the_tape_has_it_and_the_readme_runs() -> None:
    venue = Venue(1)
    token, url = with_token(venue), f"ws://{venue.tcp(0)}"
    [example] = re.findall(
        r'from "evencast";(.*?)```', (ROOT / "clients/javascript/README.md").read_text(), re.S
    )
    with ExitStack() as stack:
        stack.push(venue)
        venue.start(0)
        with run_node(IS_REFUSED_AND_FENCED, url, token) as program:
            told = [json.loads(it) for it in program.stdout or ()]
        with run_node(example, url, token) as program:
            assert program.communicate()[0] == "sell 5 at 101\n" * 2
        with Tape(venue.unix(0), start=0, credential=token) as tape:
            blocks = read_until(tape, lambda it: b"end" in [order.data for order in it.orders])
            counted = [it.data for block in blocks for it in block.orders if it.data and not it.void]
    # Whether so brief an order counts depends on the machine.
    assert told.pop(6) in (["done"] if b"brief" in counted else ["Expired", "NotSent"])
    assert told[:6] == ["TypeError", "Rejected", "RangeError", "TypeError", "RangeError", "NotSent"]
    assert told[6:] == ["done", "NotSent", "done", "Fenced", "Fenced"]
    assert [it for it in counted if it != b"brief"] == [b"\xff\0", b"still", b"before", b"end"]


def test_a_page_gets_in_only_from_an_origin_that_the_config_names_and_with_a_token() -> None:
    venue = Venue(1)
    token = with_token(venue)
    venue.start(0)
    with ExitStack() as stack:
        stack.push(venue)

        def enter(origin: str, shown: str) -> tuple[str | None, str]:
            protocols = ["evencast", f"bearer.{shown.encode().hex()}"]
            with connect(f"ws://{venue.tcp(0)}/v1/stream", origin=origin, subprotocols=protocols) as socket:  # type: ignore[arg-type]
                first = json.loads(socket.recv(PATIENCE_S))
                return socket.subprotocol, first.get("reason", first["type"])

        assert enter("https://desk.example", token) == ("evencast", "welcome")
        assert enter("https://desk.example", "wrong") == ("evencast", "unauthorized")
        for origin, shown, status in [
            ("https://desk.example.evil", token, "403"),
            ("http://desk.example", token, "403"),
        ]:
            with pytest.raises(InvalidStatus, match=status):
                enter(origin, shown)
        config = venue.directory / "0.toml"
        config.write_text(config.read_text().replace("desk.example", "desk.example/book"))
        with pytest.raises(subprocess.CalledProcessError):
            venue.run("validate --config 0.toml")
