"""Every way to trade, behind one face. Each tells of outcomes and events in the WebSocket's form.

A library's program `one_step` takes one of these steps, and the commands are given the same in their words:

- `publish` sends one order under a given id. `write` sends each line of its input, as the `writer` if one is
  named, and tells the outcomes in turn. With `fail_fast` the command waits out no refusal either.
- `subscribe` tells events until its input ends, or `until_live`. With a `cursor` it resumes from that file,
  and saves it at the end. With `resume_every` it starts afresh from its saved place after so many events.
  With a writer `beside` it, it blocks for 0.1 s after each 50 events, and writes an order at `live`. With
  `only_orders` it calls `orders()`.
- `tape` tells blocks until its input ends.
"""

import json
import os
import re
import ssl
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path

from browser import InPage
from programs import Program
from secure import wait_until
from test_other_interfaces import hear
from venue import PATIENCE_S
from websockets.exceptions import InvalidStatus
from websockets.sync.client import connect

import evencast

# The Rust library's example `one_step`, which CI always names.
RUST_CLIENT = os.environ.get("EVENCAST_RUST_CLIENT")
NODE = ["node", "--no-warnings", "--experimental-websocket"]
HERE = Path(__file__).parent


class TurnedAway(Exception):
    """For its token."""


class Client:
    """A program that follows docs/trading.md as release 0.4.0 had it, so it knows nothing of `superseded`."""

    def __init__(self, venue, prefixes=(), start="beginning"):
        self.venue, self.prefixes, self.first = venue, list(prefixes), start
        self.name = type(self).__name__ + "-filtered" * bool(prefixes) + "-from-now" * (start == "now")
        self.cursor = venue.directory / f"{self.name}.cursor"
        self.used, self.undone = {}, set()
        self.token_file, self.ca_file = None, venue.directory / "api.crt"

    def as_(self, token):
        self.token_file = self.venue.directory / f"{token}.token"
        return self

    def api(self, node):
        """`node` is a node's number, or a list of endpoints."""
        return self.venue.unix(node) if isinstance(node, int) else ",".join(node)

    def start(self, node, **step):
        """It is ended with the venue."""
        self.venue.stack.callback((program := self.launch(node, step)).kill)
        program.name, program.prefixes = self.name, tuple(self.prefixes)
        return program

    def access(self):
        return [it for it in (self.token_file, self.ca_file) if self.token_file and it and it.exists()]

    def writer(self, node, name=None, lease_s=60, standby=False, timeout_s=60, expires_in_s=None):
        writer = {"name": name or self.name, "lease_s": lease_s, "standby": standby}
        writer["timeout_s"] = None if standby else timeout_s
        return self.start(
            node, write={"writer": writer, "timeout_s": timeout_s, "expires_in_s": expires_in_s}
        )

    def publisher(self, node, timeout_s=30, **words):
        return self.start(node, write={"writer": None, "timeout_s": timeout_s, "expires_in_s": None} | words)

    def subscriber(self, node, **terms):
        return self.start(node, subscribe={"start": self.first, "prefixes": self.prefixes} | terms)

    def tape(self, node, start=None, since_ns=None):
        return self.start(node, tape={"start": start, "since_ns": since_ns, "prefixes": self.prefixes})

    def send(self, node, **order):
        return told_in_all(self.start(node, publish=order))[0]

    def resume(self, node, **terms):
        return self.subscriber(node, cursor=str(self.cursor), **terms)

    def told_by(self, program):
        return told_in_all(program)

    def events(self, node):
        return self.told_by(self.resume(node, until_live=True))

    def follow(self, node):
        """Resumes at that node. Gives a function that stops it once it has been shown a text."""
        self.await_word(program := self.resume(node), type="live")

        def stop_after(text):
            self.await_word(program, type="order", text=text), program.finish()
            for event in self.told_by(program):
                self.handle(event)

        return stop_after

    def await_word(self, program, type, **fields):
        program.next(type, **fields)

    def publish(self, node, text, id, retry=False, first_node=None, timeout_s=60, expires_in_s=None):
        """A retry names `first_node` as the node that its first attempt went to."""
        terms = {
            "retry": retry,
            "first_node": first_node,
            "timeout_s": timeout_s,
            "expires_in_s": expires_in_s,
        }
        told = self.send(node, text=text, id=id, **terms)
        return told["type"], None if told["type"] == "unknown" else told.get("sequence") or told["reason"]

    def read(self, node):
        """Resumes at that node, and gives the orders that it holds once the replay is over."""
        for event in self.events(node):
            self.handle(event)
        return sorted(self.used.values())

    def handle(self, event):
        if (text := event.get("text")) and (not event.get("repeat") or text in self.undone):
            self.used[event["publisher"], event["sequence"]] = text
            self.undone.discard(text)
        elif event["type"] == "abandoned":
            low, high = ((event["publisher"], event[it]) for it in ("from", "to"))
            self.undone |= {self.used.pop(it) for it in list(self.used) if low <= it < high}


def told_in_all(program):
    print(complaint := program.complaint(2 * PATIENCE_S), end="")
    if program.process.returncode and "diverged:" in complaint:
        raise evencast.Diverged(int(re.findall(r"of node (\d+)", complaint)[-1]))
    if program.process.returncode and not program.told:
        assert re.search("(?i)forbidden|unauthorized|lacks a scope|credential is missing or wrong", complaint)
        raise TurnedAway
    return [it | {"exit": program.process.returncode} for it in program.told]


class Rust(Client):
    def launch(self, node, step):
        return Program([RUST_CLIENT, self.api(node), json.dumps(step), *self.access()])


class Python(Client):
    is_brief = True

    def launch(self, node, step):
        step.get("subscribe", {})["brief"] = self.is_brief
        return Program(
            [sys.executable, HERE / "one_step.py", self.api(node), json.dumps(step), *self.access()]
        )


def flags(**values):
    named = {
        f"--{key.replace('_', '-')}": it for key, it in values.items() if it is not None and it is not False
    }
    return [flag if it is True else f"{flag}={it}" for flag, it in named.items()]


class Commands(Client):
    """It resumes with `--output`."""

    @property
    def lines(self):
        return self.cursor.with_suffix(".jsonl")

    def launch(self, node, step):
        [(kind, terms)] = step.items()
        words = [*getattr(self, f"words_to_{kind}")(**terms), "--json", "--api", self.api(node)]
        words += flags(**dict(zip(["credential_file", "ca_file"], self.access(), strict=False)))
        return Program([self.venue.binary, *words], ends_by_signal=kind != "write")

    def words_to_publish(self, text, id, retry, first_node, timeout_s, expires_in_s):
        terms = flags(node=first_node, timeout=timeout_s, expires_in=expires_in_s)
        return "publish", text, "--retry" if retry else "--id", f"{id:x}", *terms

    def words_to_write(self, writer, timeout_s, expires_in_s, **words):
        name = writer and flags(writer=writer["name"], lease=writer["lease_s"], standby=writer["standby"])
        return "publish", *(name or []), *flags(timeout=timeout_s, expires_in=expires_in_s, **words)

    def words_to_subscribe(self, start, prefixes, resume_every=None, **more):
        words = "subscribe", f"--from={start}", *flags(**more)
        return *words, *(f"--prefix={it}" for it in prefixes)

    def words_to_tape(self, start, since_ns, prefixes):
        since = since_ns and f"{datetime.fromtimestamp(since_ns // 10**9, UTC):%FT%T}.{since_ns % 10**9:09}Z"
        return "tape", *flags(**{"from": start, "since": since}), *(f"--prefix={it}" for it in prefixes)

    def send(self, node, **order):
        told = super().send(node, **order)
        assert told["exit"] == {"confirmed": 0, "unknown": 3}.get(told["type"], 1)
        return told

    def resume(self, node, **terms):
        return super().resume(node, output=self.lines, **terms)

    def await_word(self, program, **fields):
        def has_it():
            lines = self.lines.read_text().split("\n")[:-1] if self.lines.exists() else []
            return any(fields.items() <= json.loads(it).items() for it in lines)

        wait_until(has_it)

    def told_by(self, program):
        told_in_all(program)
        events = [json.loads(it) for it in self.lines.read_text().splitlines()]
        self.lines.unlink()
        return events


class CommandsAfter(Commands):
    """It resumes with `--after`."""

    await_word = Client.await_word

    def resume(self, node, **terms):
        return Client.resume(self, node, after=self.lines, **terms)

    def told_by(self, program):
        told_in_all(program)
        with self.lines.open("a") as file:
            file.writelines(json.dumps(it) + "\n" for it in program.told)
        return program.told


class WebSocket(Client):
    """It follows crates/client/README.md: an order stands while any of its copies does."""

    matches_copies = True

    def __init__(self, *terms, **more):
        super().__init__(*terms, **more)
        self.positions, self.turns = {}, {}

    @contextmanager
    def stream(self, node):
        """At the first endpoint that lets it in and is not cut off, or else at the last that lets it in."""
        token = self.token_file and self.token_file.read_text().strip()
        headers, socket = {"Authorization": f"Bearer {token}"} if token else {}, None
        with ExitStack() as sockets:
            for endpoint in [self.venue.tcp(node)] if isinstance(node, int) else node:
                tls = ssl.create_default_context(cafile=self.ca_file) if endpoint.startswith("tls:") else None
                url = f"{'wss' if tls else 'ws'}://{endpoint.removeprefix('tls:')}/v1/stream"
                with suppress(ConnectionRefusedError, InvalidStatus):
                    socket = sockets.enter_context(
                        connect(url, ssl=tls, additional_headers=headers, proxy=None)
                    )
                    if not hear(socket, "health")["cut_off"]:
                        break
            if not socket:
                raise TurnedAway
            yield socket

    def send(self, node, text, id, retry, first_node, timeout_s, expires_in_s):
        with self.stream(node) as socket:
            now_ns = hear(socket, "heartbeat")["time_ns"]
            terms = {"type": "terms", "retry": retry, "deadline_ns": now_ns + int(timeout_s * 1e9)}
            terms |= {"expires_ns": now_ns + int(expires_in_s * 1e9)} if expires_in_s else {}
            told = {"reason": "catching_up"}
            while told.get("time_ns", 0) < terms["deadline_ns"]:
                if told.get("reason") == "catching_up":
                    time.sleep(0.05)
                    if retry:
                        socket.send(json.dumps({"type": "retry", "node": first_node}))
                    socket.send(json.dumps(terms))
                    socket.send(json.dumps({"type": "publish", "id": f"{id:x}", "text": text}))
                elif told["type"] == "retry_refused":
                    break
                elif told["type"] != "heartbeat":
                    return told
                told = hear(
                    socket, "confirmed", "expired", "unknown", "refused", "retry_refused", "heartbeat"
                )
        return {"type": "unknown"}

    def events(self, node):
        with self.stream(node) as socket:
            if self.matches_copies:
                socket.send(json.dumps({"type": "copies"}))
            socket.send(json.dumps({"type": "subscribe", "cursor": self.positions}))
            moves = {"order": "sequence", "gap": "to", "restart": "next", "abandoned": "from"}
            while (kind := (event := hear(socket, "live", "closed", *moves))["type"]) != "live":
                if kind == "closed":
                    assert event["reason"] == "forbidden"
                    raise TurnedAway
                self.positions[event["publisher"]] = event[moves[kind]] + (kind == "order")
                if "writer" in event:
                    self.turns[event["publisher"], event["sequence"]] = (
                        event["firm"],
                        *event["writer"].values(),
                    )
                yield event

    def follow(self, node):
        return lambda text: wait_until(lambda: text in self.read(node))

    def read(self, node):
        super().read(node)
        return sorted({self.turns.get(copy, copy): text for copy, text in self.used.items()}.values())


class JavaScript(WebSocket):
    """The library reads. It has no publisher but its writer, so the orders go as a plain WebSocket's do."""

    read, events, follow = Client.read, Client.events, Client.follow

    def urls(self, node):
        endpoints = [self.venue.tcp(node)] if isinstance(node, int) else node
        return [f"wss://{it[4:]}" if it.startswith("tls:") else f"ws://{it}" for it in endpoints]

    def launch(self, node, step):
        access = self.access()
        command = [*NODE, HERE / "one_step.mjs", ",".join(self.urls(node)), json.dumps(step), *access[:1]]
        return Program(command, NODE_EXTRA_CA_CERTS=str(self.ca_file) if access[1:] else "")


class Page(JavaScript):
    """The same library in a browser's tab."""

    def in_(self, tab):
        self.tab = tab
        return self

    def launch(self, node, step):
        access = {"urls": self.urls(node), "token": self.token_file and self.token_file.read_text()}
        return InPage(self.tab, access, json.dumps(step))


LIBRARIES = [Python, JavaScript, *([Rust] if RUST_CLIENT else [])]
# These reconnect, retry and resume by themselves.
CLIENTS = [*LIBRARIES, Commands]
KINDS = [*CLIENTS, WebSocket]


def at_once(clients, step):
    """What `step(client)` gives for each, by name. A failure is given that name."""

    def take(client):
        try:
            return step(client)
        except BaseException as error:
            error.add_note(f"The client is {client.name}.")
            raise

    with ThreadPoolExecutor(len(clients)) as pool:
        return dict(zip([it.name for it in clients], pool.map(take, clients), strict=True))


@contextmanager
def following(clients, node, last):
    """They are live from now until they have been shown `last`, and then save their places.

    A node that has lost its clerks for 3 s replays no writer's order, so a subscriber must already be there.
    """
    stops = at_once(clients, lambda it: it.follow(node))
    yield
    at_once(clients, lambda it: stops[it.name](last))
