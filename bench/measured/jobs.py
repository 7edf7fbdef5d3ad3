"""Every job. journal/figure-set.md says what each costs, and why it has this size."""

import json

from .table import Json, Table

LISTED = "--vouch all --pin-subnets"
SIM = "evencast sim run --seed $seed --out $out --cipher stand-in --no-noise"
SETTLED = "--warm-up-least 180 --warm-up-limit 330"
PEAK = f"{SIM} --nodes 4000 --rate 20000 --seconds 1 {LISTED} {SETTLED} --threads 8"
SMALL = f"{SIM} --nodes 500 --rate 2000 --seconds 2 --warm-up-limit 180 --threads 1"
ROUTED = f"{SMALL} {LISTED} --profile routed"
POSTS = "--posts 80 --tried-posts 127 --borrow"
NO_QUEUES = "host-only:without=queue-at-sender"
AUCTIONS = f"{SIM} --nodes 200 --rate 20000 --seconds 2 {LISTED} --threads 1"

SIMULATED = Table(
    "simulated",
    {
        "peak-no-queues": f"{PEAK} --attack {NO_QUEUES}",
        "peak-host-only": f"{PEAK} --attack host-only",
        "peak-no-queues-no-twin": f"{PEAK} --attack {NO_QUEUES} --no-twin",
        "peak-all": f"{PEAK} --attack all --no-twin",
        "routed-calm": ROUTED,
        "routed-host-only": f"{ROUTED} --attack host-only",
        "posts-calm": f"{ROUTED} {POSTS}",
        "posts-host-only": f"{ROUTED} {POSTS} --traitors 1 --attack host-only",
        "open-no-queues": f"{SMALL} --attack {NO_QUEUES}",
        "open-host-only": f"{SMALL} --attack host-only",
        "auctions-none": AUCTIONS,
        "auctions-300": f"{AUCTIONS} --auction-ms 300",
    },
    "report.json",
    {
        "head_start_p50_us": "head_start_us.p50",
        "head_start_p99_us": "head_start_us.p99",
        "head_start_p999_us": "head_start_us.p999",
        "early_side_p99_us": "early_side_us.p99",
        "unqueued_head_start_p99_us": "unqueued_head_start_us.p99",
        "floor_p99_us": "floor_us.p99",
        "added_delay_p50_us": "added_delay_us.p50",
        "added_delay_p99_us": "added_delay_us.p99",
        "own_added_delay_p99_us": "own_added_delay_us.p99",
        "gain_us": "gain_us.best_colluder",
        "pair_gain_us": "gain_us.best_pair",
        "harm_us": "twin.harm_us",
        "orders": "orders",
        "refused": "refused",
        "missing": "deliveries.missing",
        "probes_per_s_at_a_router": "probes_per_s.router_max",
        "all_fair_s": "extra.cold_start.all_fair_s",
    },
)


def each_attack(text: str) -> dict[str, Json]:
    return {f"/{row['attack']}": score for row in json.loads(text)["rows"] for score in row["scores"]}


TWINS = (
    f"evencast sim attacks --seed $seed --out $out --estimator anchor {LISTED} --nodes 100 --seconds 5 "
    "--warm-up-limit 125 --jobs 1 --each-attack"
)
POWERS = "own-router+jam-router+mute-router+false-fact"

ATTACKS = Table(
    "attacks",
    {
        "gain-all": f"{TWINS} --attack all:without=pick-post+post-seat",
        "gain-powers": f"{TWINS} --attack {POWERS}",
        "gain-with-posts": f"{TWINS} --posts 60 --attack pick-post+post-seat",
    },
    "attacks.json",
    {
        "gain_us": "gain_us",
        "pair_gain_us": "pair_us",
        "gain_once_seen_us": "once_seen.gain_us",
        "harm_us": "harm_us",
        "orders": "orders",
        "refused": "refused",
    },
    each_attack,
)

NODE = Table(
    "node",
    {
        f"node-{role}": f"evencast bench node --seed $seed --out $out --seconds 6 --role {role}"
        for role in ("ordinary", "ordinary-even", "busiest")
    },
    "node.json",
    {
        "hand_over_p50_us": "hand_over_us.p50",
        "hand_over_p99_us": "hand_over_us.p99",
        "added_delay_p99_us": "added_delay_us.p99",
        "burst_p50_us": "crowd_span_us.p50",
        "cores": "cores",
        "clerk_cores": "cores_by_thread.clerk",
        "mib": "peak_memory_mib",
        "mbit_s_in": "mbit_s_in",
        "mbit_s_out": "mbit_s_out",
        "refused": "orders.refused",
        "untaped": "orders.untaped",
    },
    lambda text: {"": json.loads(text)["nodes"][0]},
)

# The logs are in memory, since a hundred daemons would otherwise wait for one disk.
LAB = "TMPDIR=/dev/shm timeout 150 evencast lab run --seed $seed --out $out --seconds 6 --colluders 0"
GOSSIPSUB = "bench/gossipsub/target/release/evencast-gossipsub-peer"
LOADS = ((100, 200), (100, 1000), (100, 4000), (48, 20_000))
PEERS = {"listed": LISTED, "open": "", "gossipsub": f"-- {GOSSIPSUB}"}

VENUE = Table(
    "lab",
    {
        f"lab-{peer}-{rate}": f"{LAB} --nodes {nodes} --rate {rate} {options}"
        for peer, options in PEERS.items()
        for nodes, rate in (LOADS if peer == "listed" else LOADS[:2])
    },
    "report.json",
    {
        "head_start_p50_us": "head_start_us.p50",
        "head_start_p99_us": "head_start_us.p99",
        "hand_over_p99_us": "hand_over_us.p99",
        "added_delay_p99_us": "added_delay_us.p99",
        "last_subscriber_p99_us": "extra.traders.last_subscriber_us.p99",
        "orders_per_core_s": "extra.cost.orders_per_core_s",
        "orders": "orders",
        "refused": "refused",
        "missing": "deliveries.missing",
        "lab_late_p99_us": "extra.lab.lateness_us.p99",
    },
)

TIMING = "PYTHONPATH=clients/python/src python3 clients/python/tools/timing.py --subscribers 1"
FLOWS = {
    "small": "--rates 2000 --seconds 1.5",
    "large": "--rates 2000 --seconds 1.5 --bytes 4096",
    "small-burst": "--rates 200000 --seconds 0.2",
    "large-burst": "--rates 40000 --seconds 0.2 --bytes 4096",
}

CLIENTS = Table(
    "clients",
    {
        f"client-{interface}-{flow}": f"{TIMING} --interfaces {interface} {options} > $out/lines.json"
        for interface in ("rust-spin", "rust-unix", "websocket", "python", "command")
        for flow, options in FLOWS.items()
    },
    "lines.json",
    {
        "hand_over_p50_us": "hand_over_us.p50",
        "hand_over_p99_us": "hand_over_us.p99",
        "confirmed_p99_us": "confirmed_us.p99",
        "submitted_per_s": "submitted_per_s",
        "refused": "refused",
    },
    # The first line is the bare forwarder's.
    lambda text: {"": json.loads(text.partition("\n")[2])},
)

CLERKS = "PYTHONPATH=clients/python/src timeout 150 bench/tape.py target/release/evencast --seed $seed"

TAPE = Table(
    "tape",
    {
        f"tape-{name}": f"{CLERKS} --seconds 15 --json $out/tape.json {options}"
        for name, options in {
            "city": "--nodes 4 --one-city --rate 20000",
            "world": "--nodes 7 --rate 2000",
        }.items()
    },
    "tape.json",
    {name: name for name in ("p50_ms", "p99_ms", "most_ms", "late_percent")},
)

TABLES = [SIMULATED, ATTACKS, NODE, VENUE, CLIENTS, TAPE]
