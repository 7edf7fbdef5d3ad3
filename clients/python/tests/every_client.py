"""The five ways to trade, behind one face. Each tells of outcomes and events in the WebSocket's form."""

import dataclasses
import json
import os
import re
import ssl
import subprocess
import time
from contextlib import ExitStack, contextmanager, suppress
from itertools import takewhile

from test_other_interfaces import hear
from venue import PATIENCE_S, ROOT
from websockets.exceptions import InvalidStatus
from websockets.sync.client import connect

import evencast

# The Rust library's example `one_step`, which CI always names.
RUST_CLIENT = os.environ.get("EVENCAST_RUST_CLIENT")
NODE = ["node", "--no-warnings", "--experimental-websocket", "--input-type=module", "-e"]


class TurnedAway(Exception):
    """For its token."""


class Client:
    """A program that follows docs/trading.md as release 0.4.0 had it, so it knows nothing of `superseded`."""

    def __init__(self, venue):
        self.venue, self.cursor = venue, venue.directory / f"{type(self).__name__}.cursor"
        self.used, self.undone = {}, set()
        self.token_file, self.ca_file = None, venue.directory / "api.crt"

    def as_(self, token):
        self.token_file = self.venue.directory / f"{token}.token"
        return self

    def api(self, node):
        """`node` is a node's number, or a list of endpoints."""
        return self.venue.unix(node) if isinstance(node, int) else ",".join(node)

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


def lines_of(*command):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=2 * PATIENCE_S)
    print(done.stderr, end="")
    if done.returncode and "diverged:" in done.stderr:
        raise evencast.Diverged(int(re.findall(r"orders of node (\d+)", done.stderr)[-1]))
    if done.returncode and not done.stdout:
        assert re.search("Forbidden|Unauthorized|lacks a scope|credential is missing or wrong", done.stderr)
        raise TurnedAway
    return [json.loads(line) | {"exit": done.returncode} for line in done.stdout.splitlines()]


class Rust(Client):
    def step(self, node, **step):
        access = [self.token_file, self.ca_file] if self.token_file else []
        return lines_of(RUST_CLIENT, self.api(node), json.dumps(step), *access)

    def send(self, node, **order):
        return self.step(node, publish=order)[0]

    def events(self, node):
        return self.step(node, read=str(self.cursor))


class Commands(Client):
    def run(self, node, *words):
        access = ["--credential-file", self.token_file, "--ca-file", self.ca_file] if self.token_file else []
        return lines_of(self.venue.binary, *words, "--json", "--api", self.api(node), *access)

    def send(self, node, text, id, retry, first_node, timeout_s, expires_in_s):
        words = ["--retry" if retry else "--id", f"{id:x}", "--timeout", timeout_s]
        words += [] if first_node is None else ["--node", first_node]
        [told] = self.run(
            node, "publish", text, *words, *(["--expires-in", expires_in_s] if expires_in_s else [])
        )
        assert told["exit"] == {"confirmed": 0, "unknown": 3}.get(told["type"], 1)
        return told

    def events(self, node):
        output = self.cursor.with_suffix(".jsonl")
        self.run(
            node, "subscribe", "--from=beginning", "--until-live", "--cursor", self.cursor, "--output", output
        )
        events = [json.loads(it) for it in output.read_text().splitlines()]
        output.unlink()
        return events


class Python(Client):
    is_brief = True

    @contextmanager
    def open(self, kind, node, **terms):
        if self.token_file:
            terms |= {"credential": self.token_file.read_text(), "ca_file": self.ca_file}
        try:
            with kind(self.api(node), **terms) as client:
                yield client
        except evencast.Diverged:
            raise
        except evencast.Rejected as error:
            assert re.search("forbidden|unauthorized", str(error))
            raise TurnedAway from error

    def send(self, node, text, id, retry, first_node, **terms):
        with self.open(evencast.Publisher, node) as publisher:
            try:
                terms["retry_of" if retry else "id"] = id
                return {
                    "type": "confirmed",
                    "sequence": publisher.publish(text.encode(), node=first_node, **terms),
                }
            except evencast.Expired as error:
                return {"type": "expired", "sequence": error.sequence}
            except evencast.Refused as error:
                return {"type": "refused", "reason": error.reason}
            except evencast.OutcomeUnknown:
                return {"type": "unknown"}

    def events(self, node):
        start = json.loads(self.cursor.read_text()) if self.cursor.exists() else "beginning"
        with self.open(evencast.Subscriber, node, start=start) as subscriber:
            for event in takewhile(lambda it: not isinstance(it, evencast.Live), subscriber):
                it = dataclasses.asdict(event) | {"type": type(event).__name__.lower()}
                yield it | {
                    "text": it.get("data", b"").decode(),
                    "from": it.get("start"),
                    "to": it.get("end"),
                }
            self.cursor.write_text(json.dumps(subscriber.save(brief=self.is_brief)))


class WebSocket(Client):
    """It follows crates/client/README.md: an order stands while any of its copies does."""

    matches_copies = True

    def __init__(self, venue):
        super().__init__(venue)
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

    def read(self, node):
        super().read(node)
        return sorted({self.turns.get(copy, copy): text for copy, text in self.used.items()}.values())


class JavaScript(WebSocket):
    """The library reads. It has no publisher but its writer, so the orders go as a plain WebSocket's do."""

    READ = """
    import { Subscriber } from "%s/clients/javascript/evencast.js";
    import fs from "node:fs";
    const [urls, file, token] = process.argv.slice(1);
    const start = fs.existsSync(file) ? fs.readFileSync(file, "utf8") : "beginning";
    const subscriber = await Subscriber.connect(urls.split(","), { start, token });
    for await (const { bytes, ...it } of subscriber) {
      if (it.type === "live") subscriber.close();
      else console.log(JSON.stringify(it, (_, it) => (typeof it === "bigint" ? `#${it}#` : it)));
    }
    fs.writeFileSync(file, subscriber.save());
    """
    read = Client.read

    def events(self, node):
        endpoints = [self.venue.tcp(node)] if isinstance(node, int) else node
        urls = [f"wss://{it[4:]}" if it.startswith("tls:") else f"ws://{it}" for it in endpoints]
        token = self.token_file.read_text() if self.token_file else ""
        command = [*NODE, self.READ % ROOT, ",".join(urls), self.cursor, token]
        environment = os.environ | ({"NODE_EXTRA_CA_CERTS": str(self.ca_file)} if token else {})
        done = subprocess.run(
            command, capture_output=True, text=True, timeout=2 * PATIENCE_S, env=environment
        )
        if diverged := re.search(r"diverged: .* of node (\d+)", done.stderr):
            raise evencast.Diverged(int(diverged[1]))
        if done.returncode:
            assert re.search("forbidden|unauthorized", done.stderr), done.stderr
            raise TurnedAway
        return [json.loads(re.sub(r'"#(\d+)#"', r"\1", it)) for it in done.stdout.splitlines()]


KINDS = [Python, Commands, WebSocket, JavaScript, *([Rust] if RUST_CLIENT else [])]
