"""Figures of speed from real daemons: one node at peak load, and the lab against gossipsub."""

from collections.abc import Callable

from .job import Job, Json, Kind
from .simulated import ANY, SEEDS
from .table import Cell, Field, Table, Unit, digits, percent, read, span, whole

LAB = "evencast lab run --colluders 0 --out $out"
LIGHT, HEAVY = "--nodes 100 --rate 200", "--nodes 128 --rate 1000"
PEER = "bench/gossipsub/target/release/evencast-gossipsub-peer"


def rounds(
    name: str, command: str, minutes: float, output: str = "report.json", cores: int = 32
) -> list[Job]:
    seeded = {it: command.replace("$out", f"$out --seed {it}") for it in SEEDS}
    return [Job(f"{name}-{seed}", it, cores, minutes, output, Kind.QUIET) for seed, it in seeded.items()]


AMONG_HOSTILE = "evencast bench node --role ordinary --hostile idle,steady --seconds 8 --out $out"

JOBS = [
    *rounds("node-load", "evencast bench node --seconds 8 --out $out", 1.0, "node.json"),
    *rounds("hostile", AMONG_HOSTILE, 0.7, "node.json", cores=8),
    *rounds("lab-evencast-light", f"{LAB} {LIGHT} --vouch all", 0.8),
    *rounds("lab-gossipsub-light", f"{LAB} {LIGHT} -- {PEER}", 0.4),
    *rounds("lab-evencast-heavy", f"{LAB} {HEAVY} --vouch all", 0.9),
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


NODE = Table(
    "One node at peak load",
    "node-*",
    "One daemon takes its share of a venue of 4,000 members and 20,000 orders/s, for 8 s. Hand-over is the "
    "time from the wire to the trader's client. An ordinary node publishes only about 40 orders in a run, so "
    "its added delay at p99 is that of its slowest order.",
    ["", "Ordinary", "Even flow", "Busiest", "Target"],
    [
        ["Hand-over, p50", *by_role("hand_over_us.p50", span, [ANY] * 3), ""],
        ["Hand-over, p99", *by_role("hand_over_us.p99", span, [500, 500, 1000]), "500 us; 1 ms if busiest"],
        ["Burst to 1,000 peers, p50", *by_role("crowd_span_us.p50", span, [ANY] * 3), ""],
        ["Added delay, p99", *by_role("added_delay_us.p99", span, [10_000] * 3), "10 ms"],
        ["Cores", *by_role("cores", digits, [0.5, 0.5, ANY]), "0.5 if ordinary"],
    ],
)


def longer(field: str, most: float) -> Cell:
    attacked, idle = (where("nodes", field, hostile=it) for it in ("steady", "idle"))
    return Cell("hostile-*", lambda output: read(output, attacked) / read(output, idle) - 1, percent, most)


HOSTILE = Table(
    "One node among hostile members",
    "hostile-*",
    "The ordinary node is run twice. The second time, 15% of the members send as much of every kind of "
    "request as their shares allow. The figures say how much longer honest work then takes, and the target "
    "is 20%.",
    ["", "At p50", "At p99"],
    [
        [label, *(longer(f"{field}.{it}", 0.2) for it in ("p50", "p99"))]
        for label, field in [("Hand-over", "hand_over_us"), ("Repair", "repair_us")]
    ],
)


def by_load(field: str, unit: Unit = span, most: float = ANY, least: float | None = None) -> list[Cell]:
    """Evencast's figure at the light load, gossipsub's there, and Evencast's at the heavy load."""
    targets = {"evencast": most, "gossipsub": ANY}

    def cell(peer: str, load: str) -> Cell:
        def counts(report: Json) -> bool:
            return (
                peer != "evencast"
                or "head_start" not in field
                or read(report, "added_delay_us.p99") <= 10_000
            )

        return Cell(f"lab-{peer}-{load}-?", field, unit, targets[peer], least, counts=counts)

    return [cell("evencast", "light"), cell("gossipsub", "light"), cell("evencast", "heavy")]


HAND_OVERS = by_load("hand_over_us.p99", most=5000)

AGAINST_GOSSIPSUB = Table(
    "A venue on one machine, against gossipsub",
    "lab-*",
    "Every link is vouched for, and only the network is emulated. The figures are raw, so they include the "
    "lab's own lateness. The targets are a head start of 1 ms, an added delay of 10 ms and a hand-over of "
    "5 ms, all at the higher load.",
    ["", "100 nodes, 200 orders/s", "Gossipsub, the same", "128 nodes, 1,000 orders/s"],
    [
        ["Head start, p99", *by_load("head_start_us.p99", most=1000)],
        ["Added delay, p99", *by_load("added_delay_us.p99", most=10_000)],
        ["Hand-over, p99", HAND_OVERS[0], "", HAND_OVERS[2]],
        ["Orders refused", *by_load("refused", whole, 0)],
        ["Orders a core-second", *by_load("extra.cost.orders_per_core_s", whole, least=0)],
    ],
)

TABLES = [NODE, HOSTILE, AGAINST_GOSSIPSUB]
