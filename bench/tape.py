#!/usr/bin/env python3
"""Times the tape on real daemons, and says what it costs each node.

bench/tape.py target/dist/evencast --nodes 4 --one-city --rate 20000
bench/tape.py target/dist/evencast --nodes 7 --rate 200 --kill --seconds 70
unshare --map-root-user --net bench/tape.py target/dist/evencast --nodes 31 --loopback --rate 20000
"""

import argparse
import json
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import evencast

ORDER = b"x" * 200 + b"\n"
WARM_UP_S = 3
TICK_S = 0.002
THREADS = ("tape", "clerk", "evencast-core")


def read(api: str, from_ns: int, until_ns: int) -> tuple[list[float], int]:
    """For each order whose instant is in that span, the milliseconds until it was final here. Also the late ones."""
    times, late = [], 0
    with evencast.Tape(api) as tape:
        for block in tape:
            now_ns = time.time_ns()
            orders = [
                order
                for order in block.orders
                if from_ns <= order.instant_ns < until_ns
            ]
            times += [(now_ns - order.instant_ns) / 1e6 for order in orders]
            late += sum(order.late for order in orders)
            if block.end_ns > until_ns + 2 * 10**9:
                break
    return times, late


def usage(binary: str, node: dict[str, Any]) -> Counter[str]:
    """The seconds that each kind of thread has run, and the tape's bytes."""
    status = subprocess.run(
        [binary, "status", "--json", "--api", node["api"]],
        capture_output=True,
        check=False,
    ).stdout
    tape = json.loads(status)["tape"]
    used = Counter(
        {
            "in": tape["bytes_received"],
            "out": tape["bytes_sent"],
            "clerk?": bool(tape["clerk"]),
        }
    )
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if (process / "cmdline").read_bytes().endswith(node["cmdline"].encode()):
                for task in (process / "task").iterdir():
                    name = (task / "comm").read_text().strip().removesuffix("-sync")
                    used[name] += int((task / "schedstat").read_text().split()[0])
    return used


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("binary")
    parser.add_argument(
        "--nodes", type=int, default=4, help="those past 31 are no clerks"
    )
    parser.add_argument(
        "--rate",
        type=int,
        default=200,
        help="orders a second, from the first four nodes",
    )
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--lab", default="", help="more arguments for `lab up`")
    parser.add_argument("--publishers", type=int, default=4)
    parser.add_argument("--one-city", action="store_true")
    parser.add_argument(
        "--loopback",
        action="store_true",
        help="with no lab, whose one hub cannot carry 31 busy clerks",
    )
    parser.add_argument(
        "--kill", action="store_true", help="kill each other clerk in turn, for 3 s"
    )
    parser.add_argument(
        "--json", type=Path, help="also write the worst figures of any node here"
    )
    options = parser.parse_args()
    if options.kill and options.loopback:
        parser.error("--kill needs the lab")
    options.binary = Path(options.binary).resolve()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        nodes = (start_on_loopback if options.loopback else start_lab)(
            options, folder, stack
        )
        time.sleep(WARM_UP_S)
        print(measure(options, nodes, stack))


def start_lab(
    options: argparse.Namespace, folder: Path, stack: ExitStack
) -> list[dict[str, Any]]:
    lab = folder / "lab"
    venue = f"--nodes {options.nodes} --colluders 0 --listed --seed {options.seed} --dir {lab}"
    venue += f" {options.lab}"
    if options.one_city:
        (folder / "city.csv").write_text(",East,West\nEast,0,1\nWest,1,0\n")
        venue += f" --rtt-matrix {folder}/city.csv"
    up = subprocess.Popen(
        [options.binary, "lab", "up", *venue.split()], stdout=subprocess.PIPE, text=True
    )
    stack.enter_context(up)
    stack.callback(up.terminate)
    if not any("The venue is ready" in line for line in up.stdout or ()):
        sys.exit("the lab did not start")
    nodes = json.loads((lab / "lab.json").read_text())["nodes"]
    return [node | {"lab": lab, "cmdline": f"{lab}\0{node['id']}\0"} for node in nodes]


def start_on_loopback(
    options: argparse.Namespace, folder: Path, stack: ExitStack
) -> list[dict[str, Any]]:
    def run(words: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        command = [options.binary, *words.split()]
        return subprocess.run(
            command, cwd=folder, capture_output=True, text=True, check=check
        )

    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    run("venue new bench")
    for n in range(options.nodes):
        run(f"venue add n{n} 127.0.1.{n + 1}:7400 {run(f'keygen {n}.key').stdout}")
        run(f"config {n}.toml --key-file {n}.key --data-dir {n} --listen unix:{n}.sock")
    nodes = []
    for n in range(options.nodes):
        config = folder / f"{n}.toml"
        command = [options.binary, "node", "--config", config]
        daemon = subprocess.Popen(command, cwd=folder, stderr=subprocess.DEVNULL)
        stack.callback(stack.enter_context(daemon).kill)
        api = f"unix:{folder}/{n}.sock"
        nodes.append({"api": api, "city": "loopback", "cmdline": f"{config}\0"})
    give_up_at = time.monotonic() + 120
    while any(run(f"status --api {it['api']}", check=False).returncode for it in nodes):
        if time.monotonic() > give_up_at:
            sys.exit("the venue did not start")
        time.sleep(0.5)
    return nodes


def measure(
    options: argparse.Namespace,
    nodes: list[dict[str, Any]],
    stack: ExitStack,
) -> str:
    publishers = nodes[: 1 if options.kill else options.publishers]
    watched = publishers if options.kill else nodes[:7] + nodes[31:]
    from_ns = time.time_ns() + WARM_UP_S * 10**9
    until_ns = from_ns + options.seconds * 10**9
    pool = stack.enter_context(multiprocessing.Pool(len(watched)))
    readings = pool.starmap_async(
        read, [(node["api"], from_ns, until_ns) for node in watched]
    )
    pipes = []
    for node in publishers:
        command = [options.binary, "publish", "--api", node["api"]]
        writer = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0
        )
        stack.enter_context(writer)
        assert writer.stdin
        pipes.append(writer.stdin.fileno())
    victims = [str(node["id"]) for node in nodes[1:]] if options.kill else []
    faults = [[verb, victim] for victim in victims for verb in ("kill", "restart")]
    before = [usage(options.binary, node) for node in watched]
    began, sent, struck = time.monotonic(), 0, 0
    while time.time_ns() < until_ns:
        elapsed = time.monotonic() - began
        due = int(elapsed * options.rate / len(pipes))
        for pipe in pipes:
            os.write(pipe, ORDER * (due - sent))
        sent = due
        if (
            struck < len(faults)
            and elapsed > WARM_UP_S + struck // 2 * 10 + struck % 2 * 3
        ):
            verb, victim = faults[struck]
            subprocess.Popen(
                [options.binary, "lab", verb, "--dir", nodes[0]["lab"], victim],
                stdout=subprocess.DEVNULL,
            )
            struck += 1
        time.sleep(TICK_S)
    after, seconds = (
        [usage(options.binary, node) for node in watched],
        time.monotonic() - began,
    )
    lines = [
        f"{'':14} orders  p50 ms  p99 ms  most  late %  KB/s in, out  cores: {', '.join(THREADS)}"
    ]
    worst: dict[str, float] = {}
    for node, (times, late), first, last in zip(
        watched, readings.get(60), before, after, strict=True
    ):
        times.sort()
        p50, p99, most = (
            times[int(share * (len(times) - 1))] for share in (0.5, 0.99, 1)
        )
        figures = {"p50_ms": p50, "p99_ms": p99, "most_ms": most}
        figures["late_percent"] = 100 * late / len(times)
        worst = {key: max(it, worst.get(key, 0)) for key, it in figures.items()}
        rates = [(last[key] - first[key]) / seconds for key in ("in", "out", *THREADS)]
        lines.append(
            f"{node['city']:13} {len(times):7} {p50:7.0f} {p99:7.0f} {most:5.0f} {figures['late_percent']:7.3f}"
            f"  {rates[0] / 1e3:7.1f} {rates[1] / 1e3:6.1f}  "
            + " ".join(f"{rate / 1e9:.3f}" for rate in rates[2:])
            + ("" if last["clerk?"] else "  no clerk")
        )
    if options.json:
        options.json.write_text(json.dumps(worst))
    pooled = sorted(it for times, _ in readings.get() for it in times)
    p50, p99 = (pooled[len(pooled) * share // 100] for share in (50, 99))
    lines.append(f"{'all':13} {len(pooled):7} {p50:7.0f} {p99:7.0f} {pooled[-1]:5.0f}")
    return "\n".join(lines)


if __name__ == "__main__":
    main()
