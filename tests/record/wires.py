"""The fault `wire`: a rolling upgrade and the signers' switch, as in docs/running-a-node.md.

The later releases are stand-ins, which only a build with the test network has.
"""

import functools
import signal
from pathlib import Path

from faults import down, fault, hand_out, log, look, members, play, rest, restart_if_asked, up, wires_ahead
from rig import ec, need, nodes, ready, status, until
from run import rng
from tape_readers import tip

LIMIT_S = 90
MEANWHILE = ("kill", "pause", "split", "power-cut", "wipe", "restore", "clerks", "join")


@functools.cache
def first_wire():
    return until(lambda: status(members[0]).get("wire"), LIMIT_S)


def upgrade(n):
    down(n, how=rng.choice((signal.SIGTERM, signal.SIGKILL))), up(n), ready(n, limit=5)


def submit():
    """Whether any node sees enough of the members upgraded."""
    words = ("venue", "submit", "--venue", "venue.toml", "--config")
    return any(ec(*words, f"{n}.toml", unless="wire") is not None for n in members)


def await_exit(n):
    """A node that was left behind must end itself, and say why."""

    def complaints():
        return Path(f"{n}.log").read_text().count("upgrade this node")

    before = complaints()
    hand_out(rng.choice(members))
    until(lambda: restart_if_asked() or nodes[n].poll() is not None, LIMIT_S)
    fault("outdated", n, nodes[n].poll(), complaints() > before)
    (node := nodes.pop(n)).kill(), node.wait(), fault("down", [n]), up(n)


def change_wire():
    fault("play", "wire")
    # Only the first stand-in changes a frame, so the signers often take that switch back.
    goes_back = wires_ahead == {"venue": 1, "release": 1} and rng.random() < 0.7
    wires_ahead["venue"] += -1 if goes_back else 1
    wire, laggard = first_wire() + wires_ahead["venue"], None
    if wires_ahead["venue"] > wires_ahead["release"]:
        wires_ahead["release"] += 1
        laggard = rng.choice([None, rng.choice(members)])
        [upgrade(n) for n in rng.sample(rest(laggard), len(rest(laggard)))]
    block = max(tip(n) or 0 for n in members) + rng.randint(1, 60)
    words = ("wire", wire, *(() if goes_back or rng.random() < 0.2 else ("--at-block", block)))
    ec("venue", "propose", *words), ec("venue", "sign", "--key", "venue.toml.key")
    if not until(submit, 3):  # the venue cannot do without the laggard
        laggard = laggard and upgrade(laggard)
        need(until(submit, LIMIT_S), "the switch, once every member was upgraded")
    fault("roster", words)
    if laggard:
        await_exit(laggard)
    else:
        hand_out(rng.choice(members)), play(rng.choice(MEANWHILE))
    until(
        lambda: look() or restart_if_asked() or all(status(n).get("wire") == wire for n in members), LIMIT_S
    )
    for n in members:
        log("on-wire", n, wire, status(n).get("wire"))
