"""The commands as clients of series.py, which puts the Rust library in its record."""

import base64
import itertools
import json
import os
import random
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from rig import BINARY
from series_clients import FIRM, endpoints, label, members, note, note_event, over, quiet

OUTCOMES = {"unknown": "OutcomeUnknown", "not_sent": "NotSent"}


def run(name, token, homes, *words, **streams):
    env = os.environ | {"EVENCAST_CREDENTIAL_FILE": f"{token}.token"}
    with open(f"{name}.errors", "w") as errors:
        words = [BINARY, *map(str, words), "--api", ",".join(endpoints(*homes))]
        return subprocess.Popen(words, env=env, stderr=errors, text=True, **streams)


def trader(name, is_a_writer):
    """Each run of `publish` takes lines from a pipe for 10 s, through one node or several."""
    for life in itertools.takewhile(lambda _: not quiet.wait(random.uniform(0, 10)), itertools.count()):
        words = ["publish", "--json", "--timeout", random.choice((2, 10))]
        words += random.choice(([], [], ["--expires-in", 0.5]))
        if is_a_writer:
            words += ["--writer", "maker", "--lease", random.choice((1, 5))]
        homes, sent = random.sample(FIRM, random.choice((1, 3))), []
        command = run(name, "desk", homes, *words, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        with suppress(BrokenPipeError):
            for call in itertools.takewhile(lambda _: not quiet.is_set(), range(200)):
                sent.append(label((text := f"{name}.{life}/{call} x").encode()))
                note("sent", who=f"{name}.{life}", call=call, label=sent[-1], node=None)
                os.write(command.stdin.fileno(), f"{text}\n".encode()), time.sleep(random.uniform(0, 0.1))
        told = map(json.loads, command.communicate()[0].splitlines())
        # The command does not name an order's node, and says nothing of the lines that it never sent.
        for order, it in itertools.zip_longest(sent, told, fillvalue={"type": "not_sent"}):
            fields = {"outcome": OUTCOMES.get(it["type"], it["type"].title()), "reason": it.get("reason")}
            fields |= {"publisher": "any", "accepted": None, "confirmed": it.get("sequence")}
            note("told", label=order, tries=0, **fields)


def subscriber(name):
    """`subscribe --output` is killed or stopped every few seconds, and starts again at other nodes."""
    words = "subscribe", "--from", "beginning", "--cursor", f"{name}.json", "--output", f"{name}.jsonl"
    note("selected", who=name, prefixes=()), Path(f"{name}.jsonl").touch()
    passed = 0
    while not over.is_set():
        command = run(name, "viewer", homes := random.sample(members, random.choice((1, 3))), *words)
        note("moved", who=name, node=homes), over.wait(random.uniform(0.1, 1 if quiet.is_set() else 6))
        random.choice((command.kill, command.terminate))(), command.wait()
        errors = Path(f"{name}.errors").read_text()
        assert "cannot resume" not in errors and "diverged" not in errors, errors
        with open(f"{name}.jsonl", "rb") as file:
            file.seek(passed)
            for line in (it for it in file if it.endswith(b"\n")):
                passed, it = passed + len(line), json.loads(line)
                data = base64.b64decode(it["base64"]) if "base64" in it else it.get("text", "").encode()
                note_event(name, it | {"bytes": data.hex()})
