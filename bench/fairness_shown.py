#!/usr/bin/env python3
"""Holds what `evencast fairness` shows at every node of a lab venue against the times at which orders came.

All the lab's hosts read one clock, so the kernel's times of arrival compare directly. The nodes do not know that.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

PUBLISHERS = 4
ORDERS = 300
GAP_S = 0.05


def output_of(*command: str) -> str:
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def trade(program: str, nodes: list[dict[str, Any]]) -> None:
    command = [program, "publish", "--api"]
    traders = [
        subprocess.Popen(
            [*command, node["api"]], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL
        )
        for node in nodes
    ]
    for count in range(ORDERS * len(traders)):
        pipe = traders[count % len(traders)].stdin
        assert pipe
        pipe.write(b"order\n")
        pipe.flush()
        time.sleep(GAP_S / len(traders))
    for trader in traders:
        trader.communicate()


def behind_median_us(
    program: str, nodes: list[dict[str, Any]]
) -> dict[tuple[int, int], float]:
    """By publisher and node."""
    arrivals: defaultdict[tuple[int, int], dict[int, int]] = defaultdict(dict)
    for node in nodes:
        log = output_of(
            program,
            "subscribe",
            "--api",
            node["api"],
            "--from",
            "beginning",
            "--until-live",
            "--json",
        )
        for event in map(json.loads, log.splitlines()):
            if event["type"] == "order" and event["publisher"] != node["id"]:
                arrivals[event["publisher"], event["sequence"]][node["id"]] = int(
                    event["arrived_ns"]
                )
    lags = defaultdict(list)
    for (publisher, _), times in arrivals.items():
        median = statistics.median_low(times.values())
        for reader, arrived in times.items():
            lags[publisher, reader].append((arrived - median) / 1e3)
    return {pair: statistics.median(all_) for pair, all_ in lags.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--evencast", default="target/dist/evencast")
    parser.add_argument(
        "--venue",
        default="--nodes 60 --attack slow-replies+phantom-hops",
        help="for `lab up`",
    )
    parser.add_argument("--html", help="also write the page of the node that is latest")
    options = parser.parse_args()
    program = options.evencast
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch) / "lab"
        up = [
            program,
            "lab",
            "up",
            "--exact",
            "--dir",
            str(folder),
            *options.venue.split(),
        ]
        with subprocess.Popen(up, stdout=subprocess.PIPE, text=True) as lab:
            try:
                if not any("The venue is ready" in line for line in lab.stdout or ()):
                    sys.exit("the lab did not start")
                nodes = [
                    it
                    for it in json.loads((folder / "lab.json").read_text())["nodes"]
                    if not it["colluder"]
                ]
                trade(program, nodes[:PUBLISHERS])
                shown = {
                    (row["publisher"], node["id"]): row["behind_venue_us"]
                    for node in nodes
                    for row in json.loads(
                        output_of(program, "fairness", "--json", "--api", node["api"])
                    )["publishers"]
                }
                truth = behind_median_us(program, nodes)
                if options.html:
                    latest = max(truth, key=truth.__getitem__)[1]
                    api = next(node["api"] for node in nodes if node["id"] == latest)
                    output_of(program, "fairness", "--api", api, "--html", options.html)
                    print(output_of(program, "fairness", "--api", api), file=sys.stderr)
            finally:
                lab.terminate()
    errors = sorted(
        abs(shown[pair] - us)
        for pair, us in truth.items()
        if shown.get(pair) is not None
    )
    figures = {
        "pairs": len(truth),
        "unknown": len(truth) - len(errors),
        "most_behind_us": round(max(truth.values())),
        "error_us": {"p50": round(statistics.median(errors)), "max": round(errors[-1])},
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
