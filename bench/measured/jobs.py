"""Every job. journal/figure-set.md says what each costs, and why it has this size."""

import json
import math
import re

from .table import Json, Table, same_names

LISTED = "--vouch all --pin-subnets"
SIM = "evencast sim run --seed $seed --out $out --cipher stand-in --no-noise"
SETTLED = "--warm-up-least 180 --warm-up-limit 330"
FULL_RATE = f"{SIM} --rate 20000 --seconds 1 {LISTED} {SETTLED}"
PEAK = f"{FULL_RATE} --nodes 4000 --threads 8"
SMALL = f"{SIM} --nodes 500 --rate 2000 --seconds 2 --warm-up-limit 180 --threads 1"
ROUTED = f"{SMALL} {LISTED} --profile routed"
POSTS = "--posts 80 --tried-posts 127 --borrow"
NO_QUEUES = "host-only:without=queue-at-sender"
AUCTIONS = f"{SIM} --nodes 200 --rate 20000 --seconds 2 {LISTED} --threads 1"
SIZES = (100, 250, 1000, 4000)
BURST = f"{SIM} --colluders 0 --estimator direct-ping --scenario testbed/sim/scenarios"
CROWD = "--nodes 500 --rate 20000 --threads 1"
BURSTS = {
    "wave": CROWD,
    "burst-from-one": f"{CROWD} --max-rate 100000",
    "burst-from-all": CROWD,
    "burst-upon-burst": CROWD,
    "burst-upon-burst-with-loss": CROWD,
    "full-link": "--nodes 4000 --rate 5000 --max-rate 100000 --warm-up-limit 32 --threads 8",
}

SIMULATED = Table(
    "simulated",
    {
        **{
            f"size-{nodes}": f"{FULL_RATE} --nodes {nodes} --threads {1 + nodes // 512} "
            f"--attack {NO_QUEUES} --no-twin"
            for nodes in SIZES
        },
        # It takes most of a machine of 128 GiB, and would take more under attack.
        "calm-10000": f"{SIM} --nodes 10000 --rate 20000 --seconds 0.3 {LISTED} --colluders 0 "
        "--warm-up-limit 120 --threads 8",
        **{f"surge-{name}": f"{BURST}/{name}.toml {options}" for name, options in BURSTS.items()},
        "peak-no-queues": f"{PEAK} --attack {NO_QUEUES}",
        "peak-host-only": f"{PEAK} --attack host-only",
        "peak-host-only-no-twin": f"{PEAK} --attack host-only --no-twin",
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
        "hand_over_p50_us": "hand_over_us.p50",
        "hand_over_p99_us": "hand_over_us.p99",
        "busiest_mbit_s_out": "extra.busiest_node.mbit_s_out",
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

# One rig times every build.
BENCH = (
    'timeout 300 "$rig/target/dist/evencast" bench {} --seed $seed --out $out '
    '--program "$PWD/target/dist/evencast" ${{wire:+--wire $wire}}'
)
MEMBER = f"{BENCH.format('node')} --clerks 31 --seconds 4"


def each_rate(text: str) -> dict[str, Json]:
    return {f"/{it['rate']}": it for it in json.loads(text)["nodes"]}


NODE = Table(
    "node",
    {
        "node-uneven": f"{MEMBER} --role ordinary --floor",
        "node-even": f"{MEMBER} --role ordinary-even",
        "node-spinning": f"{MEMBER} --role spinning --floor",
        "node-clerk": f"{MEMBER} --role clerk",
        "node-busiest": f"{MEMBER} --role busiest",
        "node-busiest-of-10000": f"{MEMBER} --role busiest --nodes 10000",
        "climb-uneven": f"{MEMBER} --role ordinary --rate 40000 --climb",
        "climb-even": f"{MEMBER} --role ordinary-even --rate 40000 --climb",
    },
    "node.json",
    {
        "hand_over_p50_us": "hand_over_us.p50",
        "hand_over_p99_us": "hand_over_us.p99",
        "floor_p50_us": "floors.0.hand_over_us.p50",
        "floor_p99_us": "floors.0.hand_over_us.p99",
        "spinning_floor_p50_us": "floors.1.hand_over_us.p50",
        "spinning_floor_p99_us": "floors.1.hand_over_us.p99",
        "copies_late_p50_us": "departure_error_us.p50",
        "copies_late_p99_us": "departure_error_us.p99",
        "added_delay_p99_us": "added_delay_us.p99",
        "cores": "cores",
        "tape_cores": "cores_by_thread.tape",
        "mib": "peak_memory_mib",
        "disk_mb_s": "disk_mb_s",
        "mbit_s_out": "mbit_s_out",
        "refused": "orders.refused",
        "missing": "orders.missing",
        "untaped": "orders.untaped",
    },
    each_rate,
)


def worst_daemons(text: str) -> dict[str, Json]:
    """The most of each figure among the clerks, and among the other members."""
    figures: Json = json.loads(text)["figures"]

    def worst(daemons: list[Json]) -> Json:
        return figures | {
            "cores": max(it["cores"] for it in daemons),
            "tape_cores": max(it["threads"].get("tape", 0) for it in daemons),
            "disk_mb_s": max(it["written_mb_s"] for it in daemons),
            "final_p99_ms": max(it["final_ms"][1] or math.inf for it in daemons),
            "lag_ms": max(it["longest_lag_ms"] for it in daemons),
        }

    return {
        name: worst([it for it in figures["daemons"] if it["is_clerk"] == is_clerk])
        for name, is_clerk in [("/clerks", True), ("/members", False)]
    }


REAL_CLERKS = f"{BENCH.format('venue')} --flow even --others 1"

CLERKS = Table(
    "clerks",
    {
        **{f"clerks-{count}": f"{REAL_CLERKS} --clerks {count} --seconds 6" for count in (4, 16, 31)},
        "clerks-31-at-5000": f"{REAL_CLERKS} --clerks 31 --rate 5000 --seconds 6",
        "clerks-idle": f"{REAL_CLERKS} --clerks 4 --rate 20 --seconds 4",
    },
    "venue.json",
    same_names(
        "cores tape_cores disk_mb_s final_p99_ms lag_ms orders late untaped wrong other_tapes script_late_ms"
    ),
    worst_daemons,
)

TAPE_LINES = {
    "leader_kb_s_in": r"a leader receives +(\d+)",
    "leader_kb_s_out": r"a leader sends +(\d+)",
    "pace_percent": r"advanced +at (-?\d+)%",
    "final_p50_ms": r"p50 (\d+) ms",
    "final_p99_ms": r"p99 (\d+) ms",
    "caught_up_ms": r"live again after +(\d+)",
    "orders": r"honest orders +(\d+)",
    "late": r"of which (\d+) late",
    "untaped_batches": r"not taped +(\d+)",
}


def tape_figures(text: str) -> dict[str, Json]:
    found = {name: re.search(line, text) for name, line in TAPE_LINES.items()}
    return {"": {name: int(match[1]) for name, match in found.items() if match}}


SIMULATED_CLERKS = Table(
    "simulated-clerks",
    {
        f"leader-{name}": f"evencast sim tape --seed $seed --flow even {options}"
        for name, options in {
            "calm": "--seconds 12",
            "half-a-core": "--seconds 8 --real-signatures --charge 2",
            "100-mbit": "--seconds 12 --link-mbit-s 100",
            "withheld": "--seconds 12 --scenario withheld",
            "hostile": "--seconds 30 --scenario hostile",
            "burst": "--seconds 12 --scenario burst --link-mbit-s 100",
            "quorum-returns": "--seconds 15 --scenario quorum-returns --link-mbit-s 100",
            "cut-off": "--seconds 20 --scenario cut-off --nodes 1000 --rate 2000",
            "slow": "--seconds 20 --slow 7 --nodes 1000 --rate 2000",
        }.items()
    },
    "log",
    same_names(" ".join(TAPE_LINES)),
    tape_figures,
)

# The logs are in memory, since a hundred daemons would otherwise wait for one disk.
LAB = "TMPDIR=/dev/shm timeout 150 evencast lab run --seed $seed --out $out --seconds 4 --colluders 0"
GOSSIPSUB = "bench/gossipsub/target/release/evencast-gossipsub-peer"
RATES = (200, 1000, 2000, 4000)
PEERS = {"listed": LISTED, "open": "", "gossipsub": f"-- {GOSSIPSUB}"}

VENUE = Table(
    "lab",
    {
        f"lab-{peer}-{rate}": f"{LAB} --nodes 100 --rate {rate} {options}"
        for peer, options in PEERS.items()
        for rate in RATES
    },
    "report.json",
    {
        "head_start_p50_us": "head_start_us.p50",
        "head_start_p99_us": "head_start_us.p99",
        "hand_over_p50_us": "hand_over_us.p50",
        "hand_over_p99_us": "hand_over_us.p99",
        "added_delay_p99_us": "added_delay_us.p99",
        "cores": "extra.cost.cores_used_by_nodes",
        "orders_per_core_s": "extra.cost.orders_per_core_s",
        "orders": "orders",
        "refused": "refused",
        "missing": "deliveries.missing",
        "lab_late_p99_us": "extra.lab.lateness_us.p99",
    },
)

INTERFACES = (
    'PYTHONPATH=clients/python/src EVENCAST_BIN="$PWD/target/dist/evencast" '
    'python3 "$rig/clients/python/tools/interfaces.py" --seconds 1.5 --limit 60'
)
# Two hundred clients each read every order back, so they are given fewer.
CLIENT_COUNTS = {1: "--orders 40000 --megabytes 20", 200: "--orders 10000 --megabytes 4"}


def each_size(text: str) -> dict[str, Json]:
    rows = [json.loads(line) for line in text.splitlines() if line.startswith("{")]
    return {f"/{row['bytes']}": row for row in rows}


CLIENTS = Table(
    "clients",
    {
        f"client-{interface}-{count}": f"{INTERFACES} --interfaces {interface} --clients {count} {options}"
        for interface in ("rust", "websocket", "python", "writer-python", "command")
        for count, options in CLIENT_COUNTS.items()
        if count == 1 or interface != "writer-python"
    },
    "log",
    same_names("published_per_s refused replayed_per_s taped_per_s trader_ms p50_us p99_us"),
    each_size,
)

CONFIRMING = "PYTHONPATH=clients/python/src timeout 150 bench/tape.py target/dist/evencast --seed $seed"

TAPE = Table(
    "tape",
    {
        f"tape-{name}": f"{CONFIRMING} --seconds 15 --json $out/tape.json {options}"
        for name, options in {
            "city": "--nodes 4 --one-city --rate 20000",
            "world": "--nodes 7 --rate 2000",
        }.items()
    },
    "tape.json",
    same_names("p50_ms p99_ms most_ms late_percent"),
)

TABLES = [SIMULATED, ATTACKS, SIMULATED_CLERKS, NODE, CLERKS, VENUE, CLIENTS, TAPE]
