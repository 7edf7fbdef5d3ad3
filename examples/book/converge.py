"""Four replicas of one book trade in the lab, while nodes and replicas are killed, cut off and wiped."""

import argparse
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import evencast

HERE = Path(__file__).parent
REPLICAS = 4
# Each is due after this share of the orders.
# `crash` restarts a replica, and `copy` gives it another's snapshot.
FAULTS = [
    (0.2, "kill 0"),
    (0.25, "crash 1"),
    (0.3, "restart 0"),
    (0.4, "partition 1"),
    (0.6, "heal"),
    (0.7, "restart 2 --wipe"),
    (0.8, "copy 3"),
]
PATIENCE_S = 120


class Replica:
    """One process of book.py, and all that it has printed."""

    def __init__(self, api: str, snapshot: Path) -> None:
        self.api, self.snapshot, self.output = api, snapshot, snapshot.with_suffix(".out")
        self.process = self.start()

    def start(self) -> "subprocess.Popen[bytes]":
        with self.output.open("a") as output:
            # A line that a crash has cut ends here.
            print(file=output, flush=True)
            command = [sys.executable, str(HERE / "book.py"), str(self.snapshot), "--api", self.api]
            return subprocess.Popen(command, stdout=output)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def blocks(self) -> list[dict[str, Any]]:
        blocks = []
        for line in self.output.read_text().splitlines():
            with suppress(ValueError):
                blocks.append(json.loads(line))
        return blocks


def strike(fault: str, lab: list[str], replicas: list[Replica]) -> None:
    verb, *rest = fault.split()
    if verb not in ("crash", "copy"):
        subprocess.run([*lab[:2], verb, *lab[2:], *rest], check=True, stdout=subprocess.DEVNULL)
        return
    replica = replicas[int(rest[0])]
    replica.kill()
    if verb == "copy" and replicas[0].snapshot.exists():
        shutil.copy(replicas[0].snapshot, replica.snapshot)
    replica.process = replica.start()


def trade(
    apis: list[str], lab: list[str], replicas: list[Replica], orders: int, seed: int
) -> set[tuple[int, int]]:
    """Returns the publisher and number of every confirmed order."""
    draw, faults = random.Random(seed), {int(share * orders): fault for share, fault in FAULTS}
    with ExitStack() as stack:
        publishers = [stack.enter_context(evencast.Publisher(api)) for api in apis]
        receipts, confirmed = [], set()
        for count in range(orders):
            if count in faults:
                strike(faults[count], lab, replicas)
            node, side = draw.randrange(len(apis)), draw.choice([b"buy", b"sell"])
            order = b"%s %d at %d" % (side, draw.randint(1, 20), draw.randint(95, 105))
            receipts.append((node, publishers[node].submit(order)))
            time.sleep(0.005)
        for node, receipt in receipts:
            with suppress(evencast.EvencastError):
                confirmed.add((node, receipt.confirmed()))
        return confirmed


def last_block_of(confirmed: set[tuple[int, int]], api: str, deadline: float) -> int:
    missing = set(confirmed)
    with evencast.Tape(api, start=0) as tape:
        while missing:
            if isinstance(block := tape.receive(1), evencast.Block):
                missing -= {(order.publisher, order.sequence) for order in block.orders}
            if time.monotonic() > deadline:
                sys.exit(f"the tape lacks {len(missing)} confirmed orders, such as {min(missing)}")
        return tape.cursor - 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--evencast", default=str(HERE.parents[1] / "target/release/evencast"))
    parser.add_argument("--orders", type=int, default=3000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        lab = [options.evencast, "lab", "--dir", str(folder / "lab")]
        venue = f"--nodes 8 --colluders 0 --profile internet --estimator direct-ping --seed {options.seed}"
        up = stack.enter_context(
            subprocess.Popen([*lab[:2], "up", *lab[2:], *venue.split()], stdout=subprocess.PIPE, text=True)
        )
        stack.callback(up.terminate)
        if not any("The venue is ready" in line for line in up.stdout or ()):
            sys.exit("the lab did not start")
        apis = [node["api"] for node in json.loads((folder / "lab/lab.json").read_text())["nodes"]]
        replicas = [Replica(api, folder / f"{number}.json") for number, api in enumerate(apis[:REPLICAS])]
        for replica in replicas:
            stack.callback(replica.kill)
        confirmed = trade(apis, lab, replicas, options.orders, options.seed)
        deadline = time.monotonic() + PATIENCE_S
        last = last_block_of(confirmed, apis[-1], deadline)
        while not all(any(it["block"] >= last for it in replica.blocks()) for replica in replicas):
            if time.monotonic() > deadline:
                sys.exit(f"a replica has not come to block {last}")
            time.sleep(0.2)
        printed = [[it for it in replica.blocks() if it["block"] <= last] for replica in replicas]
    first = {it["block"]: it for it in printed[0]}
    print("replica  blocks  trades  blocks unlike the first's")
    unlike = [sum(it != first[it["block"]] for it in blocks) for blocks in printed]
    for number, blocks in enumerate(printed):
        trades = sum(len(it["trades"]) for it in {it["block"]: it for it in blocks}.values())
        print(f"{number:>7}{len({it['block'] for it in blocks}):>8}{trades:>8}{unlike[number]:>27}")
    if any(unlike) or not any(it["trades"] for it in printed[0]):
        sys.exit("the replicas disagree")


if __name__ == "__main__":
    main()
