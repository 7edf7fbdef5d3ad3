"""Figures from real daemons: one node at peak load, the lab, real routers and the clients."""

from collections.abc import Callable

from .job import Job, Json
from .table import Cell, Field, Table, Unit, digits, percent, read, seconds, span, whole

ROUNDS = (1, 2, 3)
LAB = "evencast lab run --colluders 0 --out $out"
LOADS = {"-light": "--nodes 100 --rate 200", "": "--nodes 128 --rate 1000"}
PEER = "bench/gossipsub/target/release/evencast-gossipsub-peer"
CLIENTS = "PYTHONPATH=clients/python/src python3 clients/python/tools/timing.py"
ROUTERS = "evencast routers run --seed 201-232 --members 8,20 --facts none,true --jobs 6"


def rounds(name: str, command: str, minutes: float, output: str = "report.json") -> list[Job]:
    return [Job(f"{name}-{nth}", command, 32, minutes, output, real=True) for nth in ROUNDS]


JOBS = [
    *rounds("node-load", "evencast bench node --out $out", 2, "node.json"),
    *(
        job
        for load, size in LOADS.items()
        for peer, options in [("evencast", "--vouch all"), ("gossipsub", f"-- {PEER}")]
        for job in rounds(f"lab-{peer}{load}", f"{LAB} {size} {options}", 2)
    ),
    Job("routers", f"{ROUTERS} --json $out/routers.json", 8, 45, "routers.json", real=True),
    Job("clients", CLIENTS, 32, 4, None, real=True),
]


def where(items: str, field: str, pick: Callable[[list[float]], float] = max, **wanted: object) -> Field:
    """Of the entries of the list `items` that have the `wanted` values."""

    def figure(output: Json) -> float:
        fitting = [it for it in output[items] if all(it[key] == value for key, value in wanted.items())]
        return pick([read(it, field) for it in fitting])

    return figure


def by_role(field: str, unit: Unit, targets: list[float]) -> list[Cell]:
    roles = zip(["ordinary", "ordinary-even", "busiest"], targets, strict=True)
    return [Cell("node-load-*", where("nodes", field, role=role), unit, most) for role, most in roles]


ANY = float("inf")

NODE = Table(
    "One node at peak load",
    "node-*",
    "One daemon takes its share of 4,000 members and 20,000 orders/s, three times. Hand-over is from the "
    "wire to the trader's client.",
    ["", "Ordinary", "Even flow", "Busiest", "Target"],
    [
        ["Hand-over, p50", *by_role("hand_over_us.p50", span, [ANY] * 3), ""],
        ["Hand-over, p99", *by_role("hand_over_us.p99", span, [200] * 3), "200 us"],
        ["Burst to 1,000 peers, p50", *by_role("crowd_span_us.p50", span, [ANY] * 3), ""],
        ["Added delay, p99", *by_role("added_delay_us.p99", span, [6000] * 3), "6 ms"],
        ["Cores", *by_role("cores", digits, [0.6, 0.6, 4]), "0.6; 4 if busiest"],
    ],
)


def by_load(field: str, unit: Unit = span, most: float = ANY, least: float | None = None) -> list[Cell]:
    """Evencast's figure at each load, and then gossipsub's."""
    targets = {"evencast": most, "gossipsub": ANY}
    return [Cell(f"lab-{it}{load}-?", field, unit, targets[it], least) for load in LOADS for it in targets]


HAND_OVERS = by_load("hand_over_us.p99", most=5000)

AGAINST_GOSSIPSUB = Table(
    "A venue on one machine, against gossipsub",
    "lab-[eg]*",
    "Every link is vouched for, and only the network is emulated. At the higher load gossipsub runs out of "
    "cores. The targets are 1, 10 and 5 ms.",
    ["", "100 nodes, 200 orders/s", "Gossipsub", "128 nodes, 1,000 orders/s", "Gossipsub"],
    [
        ["Head start, p99", *by_load("head_start_us.p99", most=1000)],
        ["Added delay, p99", *by_load("added_delay_us.p99", most=10_000)],
        ["Hand-over, p99", HAND_OVERS[0], "", HAND_OVERS[2], ""],
        ["Orders refused", *by_load("refused", whole, 0)],
        ["Orders a core-second", *by_load("extra.cost.orders_per_core_s", whole, least=0)],
    ],
)


def venues(facts: str, counts: Callable[[Json], bool]) -> Field:
    return lambda output: sum(it["facts"] == facts and counts(it) for it in output["items"])


def late_pairs(facts: str) -> Field:
    def share(output: Json) -> float:
        pairs = [pair for it in output["items"] if it["facts"] == facts for pair in it["pairs"]]
        honest = [it for it in pairs if it["routers_answer"] and not it["lies"]]
        return sum(it["late_us"] - it["due_us"] >= 500 for it in honest) / len(honest)

    return share


REAL_ROUTERS = Table(
    "Venues on real Linux routers",
    "routers",
    "Each row is 64 venues of 8 or 20 daemons. Late means 500 us beyond an unvouched last link.",
    ["Facts", "Unfair venues", "Start", "Venues where a liar gains", "Its gain", "Late pairs", "Lateness"],
    [
        [
            facts.capitalize(),
            Cell("routers", venues(facts, lambda it: bool(it["faults"])), whole, 0),
            Cell("routers", where("items", "start_s", facts=facts), seconds, 90),
            Cell("routers", venues(facts, lambda it: it["gain_us"] >= 500), whole, 0),
            Cell("routers", where("items", "gain_us", facts=facts), most=500),
            Cell("routers", late_pairs(facts), percent, 0),
            Cell("routers", where("items", "late_us", facts=facts), most=500),
        ]
        for facts in ("none", "true")
    ],
)

CASES = [(rate, count) for rate in (1, 100_000) for count in (1, 50)]


def hand_over(interface: str, case: tuple[int, int]) -> Field:
    return where("items", "hand_over_us.p99", interface=interface, orders_per_s=case[0], subscribers=case[1])


def over_forwarder(label: str, interface: str, socket: str) -> list[str | Cell]:
    def cell(case: tuple[int, int]) -> Cell:
        own, limit = hand_over(interface, case), hand_over(f"forwarder-{socket}", case)
        return Cell("clients", lambda output: read(output, own) / read(output, limit), "{:.1f}x".format, 2)

    return [label, *map(cell, CASES)]


INTERFACES = Table(
    "The clients",
    "clients",
    "Hand-over at p99, in one run, over a bare forwarder's on the same socket. The target is 2x. Python "
    "publishes under half of the higher rate.",
    ["Orders/s, subscribers", *(f"{rate:,}, {count}" for rate, count in CASES)],
    [
        ["Forwarder, Unix", *(Cell("clients", hand_over("forwarder-unix", case)) for case in CASES)],
        over_forwarder("Rust, Unix", "rust-unix", "unix"),
        over_forwarder("Rust, TCP", "rust-tcp", "tcp"),
        over_forwarder("WebSocket", "websocket", "tcp"),
        over_forwarder("Python", "python", "unix"),
    ],
)

TABLES = [NODE, AGAINST_GOSSIPSUB, REAL_ROUTERS, INTERFACES]
