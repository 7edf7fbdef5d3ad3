"""Four replicas of one book trade through a lab venue under loss, a restart, a lost disk and a partition."""

import argparse
import json
import random
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path

import evencast

from book import Replica, match

HERE = Path(__file__).parent
REPLICAS = 4
# Each is due after this share of the orders.
FAULTS = [(0.2, "kill 0"), (0.3, "restart 0"), (0.4, "partition 1"), (0.6, "heal"), (0.7, "restart 2 --wipe")]
PATIENCE_S = 120


class Follower(threading.Thread):
    """Feeds a replica from one node, and notes the order in which things came."""

    def __init__(self, api: str) -> None:
        super().__init__(daemon=True)
        self.api = api
        self.replica = Replica()
        self.arrivals: list[evencast.Order] = []
        self.lock = threading.Lock()

    def run(self) -> None:
        subscriber = evencast.Subscriber(self.api, start="beginning")
        while event := subscriber.receive():
            with self.lock:
                self.replica.handle(event)
                self.arrivals += [event] if isinstance(event, evencast.Order) else []


def trade(apis: list[str], lab: list[str], orders: int, seed: int) -> dict[int, int]:
    """Returns the cut that holds every confirmed order."""
    draw, faults = random.Random(seed), {int(share * orders): fault for share, fault in FAULTS}
    with ExitStack() as stack:
        publishers = [stack.enter_context(evencast.Publisher(api)) for api in apis]
        receipts = []
        for count in range(orders):
            if count in faults:
                verb, *rest = faults[count].split()
                subprocess.run([*lab[:2], verb, *lab[2:], *rest], check=True, stdout=subprocess.DEVNULL)
            node, side = draw.randrange(len(apis)), draw.choice([b"buy", b"sell"])
            order = b"%s %d at %d" % (side, draw.randint(1, 20), draw.randint(95, 105))
            receipts.append((node, publishers[node].submit(order)))
            time.sleep(0.005)
        cut: dict[int, int] = {}
        for node, receipt in receipts:
            try:
                cut[node] = max(cut.get(node, 0), receipt.confirmed() + 1)
            except evencast.EvencastError:
                continue
        return cut


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--evencast", default=str(HERE.parents[1] / "target/release/evencast"))
    parser.add_argument("--orders", type=int, default=3000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "lab"
        lab = [options.evencast, "lab", "--dir", str(folder)]
        venue = f"--nodes 8 --colluders 0 --profile internet --estimator direct-ping --seed {options.seed}"
        up = stack.enter_context(
            subprocess.Popen([*lab[:2], "up", *lab[2:], *venue.split()], stdout=subprocess.PIPE, text=True)
        )
        stack.callback(up.terminate)
        if not any("The venue is ready" in line for line in up.stdout or ()):
            sys.exit("the lab did not start")
        apis = [node["api"] for node in json.loads((folder / "lab.json").read_text())["nodes"]]
        followers = [Follower(api) for api in apis[:REPLICAS]]
        for follower in followers:
            follower.start()
        cut, deadline = trade(apis, lab, options.orders, options.seed), time.monotonic() + PATIENCE_S
        books = []
        for follower in followers:
            while True:
                with follower.lock:
                    if follower.replica.has(cut):
                        books.append((follower.replica.trades(cut), match(follower.arrivals)))
                        break
                if time.monotonic() > deadline:
                    sys.exit(f"the replica at {follower.api} lacks confirmed orders")
                time.sleep(0.1)
    print("replica  trades  unlike the first's  had it matched on arrival")
    for number, (sorted_, arrived) in enumerate(books):
        unlike, unlike_on_arrival = len(set(sorted_) - set(books[0][0])), len(set(arrived) - set(books[0][1]))
        print(f"{number:>7}{len(sorted_):>8}{unlike:>20}{unlike_on_arrival:>27}")
    if not books[0][0] or any(trades != books[0][0] for trades, _ in books):
        sys.exit("the replicas disagree")


if __name__ == "__main__":
    main()
