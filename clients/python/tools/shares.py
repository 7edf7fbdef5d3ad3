"""Overloads a real venue, and counts on the tape what each firm and each token got through.

    python clients/python/tools/shares.py target/dist/evencast

Three nodes of one firm flood, and so does one node of another. A maker quotes through a node of its own,
and through the second flooder's with another token. The other members only receive. They share one core, so
they are the ones that overload. Give it at least five more cores, for the publishers and their clients.
"""

import argparse
import os
import re
import subprocess
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from urllib.request import Request, urlopen

from venue import Venue

import evencast

WIDE, NARROW, MAKER = (0, 1, 2), 3, 4
PUBLISHERS = 5
SETTLING_S, MEASURED_S = 8, 12
QUOTES_PER_S = 50
# The commands that set up each venue.
SETTINGS = {
    "no firm named": [],
    "shares 1 to 1": ["firm node-0 node-1 node-2"],
    "shares 1 to 4": ["firm node-0 node-1 node-2", "share node-3 4"],
}


def over_ration(venue: Venue, node: int, credential: str) -> int:
    request = Request(f"http://{venue.tcp(node)}/metrics", headers={"Authorization": f"Bearer {credential}"})
    with urlopen(request) as page:
        return sum(map(int, re.findall(r"^evencast\w*over_ration\S* (\d+)", page.read().decode(), re.M)))


def quote(makers: list[evencast.Publisher]) -> list[str]:
    """Returns how many of each maker's quotes had each outcome."""
    quotes, end = [], time.monotonic() + MEASURED_S
    while time.monotonic() < end:
        quotes.append([it.submit(b"quote") for it in makers])
        time.sleep(1 / QUOTES_PER_S)
    outcomes = [Counter[str]() for _ in makers]
    for sent in quotes:
        for counts, it in zip(outcomes, sent, strict=True):
            try:
                it.confirmed()
                counts["confirmed"] += 1
            except evencast.EvencastError as error:
                counts[str(getattr(error, "reason", type(error).__name__))] += 1
    return [str(dict(it)) for it in outcomes]


def run(binary: Path, commands: list[str], receivers: int, order_bytes: int, rate: int) -> None:
    venue, all_cores = Venue(PUBLISHERS + receivers, binary=binary), sorted(os.sched_getaffinity(0))
    for command in "clerks node-0 node-1 node-3 node-4", *commands:
        venue.run(f"venue {command}")
    with ExitStack() as stack:
        stack.push(venue)
        for token in "flood", "maker":
            venue.run(f"token add {token} --scope read,publish,metrics --config {NARROW}.toml")
        flood, maker = ((venue.directory / f"{it}.token").read_text().strip() for it in ("flood", "maker"))
        for node in reversed(range(len(venue.ids))):
            os.sched_setaffinity(0, all_cores[1:] if node < PUBLISHERS else all_cores[:1])
            venue.start(node)
        stack.callback(os.sched_setaffinity, 0, all_cores)
        for node in *WIDE, MAKER:
            venue.await_ready(node)
        for node in *WIDE, NARROW:
            lines = stack.enter_context(subprocess.Popen(["yes", "x" * order_bytes], stdout=subprocess.PIPE))
            words = f"publish --api {venue.unix(node)} --rate {rate} --fail-fast".split()
            words += ["--credential-file", "flood.token"]
            out = subprocess.DEVNULL
            flooder = subprocess.Popen(
                [venue.binary, *words], cwd=venue.directory, stdin=lines.stdout, stdout=out, stderr=out
            )
            stack.enter_context(flooder)
            stack.callback(flooder.kill)
        time.sleep(SETTLING_S)
        makers = [evencast.Publisher(venue.unix(it), credential=maker) for it in (MAKER, NARROW)]
        began_ns = time.time_ns()
        outcomes = quote([stack.enter_context(it) for it in makers])
        rationed = [over_ration(venue, it, flood) for it in range(PUBLISHERS)]
        counts = Counter[int]()
        with evencast.Tape(venue.unix(MAKER), since_ns=began_ns, prefixes=[b"x"]) as tape:
            for block in tape:
                if block.end_ns > began_ns + MEASURED_S * 10**9:
                    break
                counts.update(it.publisher for it in block.orders)
    wide, narrow = (sum(counts[venue.ids[it]] for it in firm) / MEASURED_S for firm in (WIDE, [NARROW]))
    print(f"  orders/s: three nodes {wide:.0f}, one node {narrow:.0f}; refused by the ration: {rationed}")
    print(f"  quotes at its own node {outcomes[0]}, at the flooder's {outcomes[1]}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary", type=Path)
    parser.add_argument("--receivers", type=int, default=8)
    parser.add_argument("--bytes", type=int, default=200, help="of a flooder's order")
    parser.add_argument("--rate", type=int, default=20_000, help="that each flooding node is offered")
    options = parser.parse_args()
    for name, commands in SETTINGS.items():
        print(name)
        run(options.binary, commands, options.receivers, options.bytes, options.rate)


if __name__ == "__main__":
    main()
