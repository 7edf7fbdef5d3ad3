"""The tokens of series.py, and two clients that ask for more than theirs allow."""

import itertools
import random
import time
from contextlib import suppress
from pathlib import Path

import evencast

import rig
from series_clients import FIRM, connect, ended, endpoints, note, quiet, submit, tokens

RATE, CONNECTIONS = 10, 2
TERMS = {
    "desk": "--scope read,publish --writers maker",
    "viewer": "--scope read",
    "engine": "--scope read,publish,attest",
    "capped": f"--scope read,publish --rate {RATE} --connections {CONNECTIONS}",
    "hedger": "--scope read,publish --writers hedger-*",
}


def make():
    rig.CREDENTIAL = rig.new_id()
    Path("all.credential").touch(0o600), Path("all.credential").write_text(rig.CREDENTIAL)
    Path("tokens.toml").write_text(
        'version = 1\nkey_file = "none"\nvenue_file = "none"\ndata_dir = "none"\n'
        '[api]\ncredential_file = "all.credential"\n'
    )
    for name, terms in TERMS.items():
        rig.ec("token", "add", name, "--config", "tokens.toml", *terms.split())
        tokens[name] = Path(f"{name}.token").read_text().strip()


def tables():
    return "".join(Path("tokens.toml").read_text().partition("[[api.token]]")[1:])


def capped(name):
    """It sends five seconds' worth of its rate at once, and then opens one connection too many."""
    calls = itertools.count()
    while not quiet.wait(random.uniform(0, 15)):
        process, began, taken = rig.nodes.get(2), time.time(), 0
        with suppress(evencast.Rejected), connect([2], "capped") as publisher:
            waiting = [submit(publisher, name, next(calls), 2) for _ in range(5 * RATE)]
            while waiting:
                time.sleep(0.02)
                taken += sum(outcome == "Confirmed" for outcome, _ in ended(waiting))
        # A node that restarts forgets what the token has used.
        if process and process is rig.nodes.get(2):
            note("flooded", taken=taken, rate=RATE, seconds=time.time() - began)
        links = []
        with suppress(OSError):
            links += (rig.Link(2, token=tokens["capped"]) for _ in range(CONNECTIONS + 1))
            served = sum(map(is_served, links))
            process is rig.nodes.get(2) and note("crowded", served=served, most=CONNECTIONS)
        [it.socket.close() for it in links]


def is_served(link):
    with suppress(OSError):
        return bool(link.wait(lambda it: it[0] == "heartbeat", 2))
    return False


def forbidden(_):
    def publish(token, data):
        with evencast.Publisher(endpoints(random.choice(FIRM)), credential=tokens[token]) as publisher:
            publisher.publish(data, timeout_s=3)

    attestation = evencast.Snapshot("series", 0, "0" * 64, b"false").attestation
    attempts = {
        "a viewer publishes": lambda: publish("viewer", b"forbidden "),
        "a trader attests": lambda: publish("desk", attestation),
        "a token opens another's writer": lambda: evencast.Writer(
            "maker", endpoints(*FIRM), timeout_s=3, credential=tokens["hedger"]
        ).close(),
    }
    while not quiet.wait(random.uniform(0, 5)):
        what = random.choice(list(attempts))
        try:
            attempts[what](), note("tried", what=what, was_allowed=True)
        except (evencast.Expired, evencast.Fenced):
            note("tried", what=what, was_allowed=True)
        except (evencast.Refused, evencast.Rejected) as error:
            note("tried", what=what, was_allowed=False, text=repr(error))
        except (evencast.EvencastError, OSError):
            pass
