"""The simulator's figures: fairness, estimates, starts, route changes and bursts."""

from .job import Job, Json
from .table import Cell, Field, Table, Unit, percent, seconds, span, whole

SEEDS = (1, 2, 3)
WARM_UP_S = 600
LIES = "--no-twin --attack slow-replies+phantom-hops"
ATTACKS = {
    "calm": ("No attack", ""),
    "plain": ("Plain lies", LIES),
    "all": ("`all`", "--no-twin --attack all"),
}
VOUCHING = {"all": "all", "remote": "remote sites", "none": "nothing"}
PEAKS = [
    ("calm", "none", 4000),
    *(("plain", vouch, 4000) for vouch in VOUCHING),
    *(("all", vouch, 4000 if vouch == "all" else 1000) for vouch in VOUCHING),
]


def runs(
    name: str, options: str, minutes: float, nodes: int = 4000, seeds: tuple[int, ...] = SEEDS
) -> list[Job]:
    cores = max(1, nodes // 500)
    command = (
        f"evencast sim run --nodes {nodes} {options} --warm-up-limit {WARM_UP_S} --threads {cores} --out $out"
    )
    return [Job(f"{name}-{seed}", f"{command} --seed {seed}", cores, minutes) for seed in seeds]


def took_nothing(report: Json) -> str | None:
    return "no start" if report["orders"] == 0 else None


def refused(report: Json) -> float:
    return float(report["refused"] / max(1, report["refused"] + report["orders"]))


def in_phase(name: str, field: str, percentile: str | None = None) -> Field:
    """The worst of the phases whose names hold `name`."""

    def worst(report: Json) -> float | None:
        figures = [phase[field] for phase in report["phases"] if name in phase["name"]]
        figures = [figure[percentile] for figure in figures] if percentile else figures
        return None if None in figures else float(max(figures))

    return worst


def refused_in(name: str) -> Field:
    return lambda report: max(refused(phase) for phase in report["phases"] if name in phase["name"])


def fairness(jobs: str, field: Field, most: float = float("inf"), unit: Unit = span) -> Cell:
    return Cell(jobs, field, unit, most, void=took_nothing, counts=lambda report: bool(report["counts"]))


def all_fair(jobs: str, most: float = float("inf"), field: Field = "extra.cold_start.all_fair_s") -> Cell:
    return Cell(jobs, field, seconds, most, endless=f"over {WARM_UP_S} s")


PICTURE = Job(
    "picture",
    "for estimator in none anchor; do evencast sim run --nodes 500 --rate 1000 --seconds 3 --vouch remote "
    f"{LIES} --threads 1 --estimator $estimator --out $out/$estimator; done; "
    "evencast world picture $out/none $out/anchor > $out/picture.svg",
    1,
    2,
    "picture.svg",
)

JOBS = [
    PICTURE,
    *(
        job
        for name, vouch, nodes in PEAKS
        for job in runs(
            f"peak-{name}-{vouch}", f"--rate 20000 --seconds 2 {ATTACKS[name][1]} --vouch {vouch}", 25, nodes
        )
    ),
    *(
        job
        for profile, vouch in [("crowded", "none")]
        + [(profile, vouch) for profile in ("internet", "routed") for vouch in ("all", "none")]
        for job in runs(
            f"estimates-{profile}-{vouch}",
            f"--rate 1000 --seconds 2 --profile {profile} --vouch {vouch} {LIES}",
            25,
        )
    ),
    *(
        job
        for name, attack in [("calm", LIES), ("alarms", f"{LIES}+false-alarms")]
        for job in runs(
            f"routes-{name}",
            f"--rate 200 --flow even --vouch remote --scenario stale --step-us 2000 {attack}",
            20,
        )
    ),
    *runs(
        "routes-churn", f"--rate 100 --vouch remote --scenario churn --step-us 5000 {LIES}", 35, nodes=1000
    ),
    *runs("bursts", f"--rate 20000 --vouch all --scenario bursts-and-faults {LIES}:start=0s", 10, 1000),
]

PEAK = Table(
    "Head start at peak load",
    "peak-*",
    "4,000 `clean` nodes, 20,000 orders/s for 2 s. Plain lies are slow replies and phantom hops. "
    "Times are at p99. Targets: 300 us (600 with remote sites), an early side of 350 us, "
    "and 180 s with no attack.",
    ["Under", "Vouched for", "Head start", "Floor", "Early side", "Added delay", "Refused", "All fair after"],
    [
        [
            ATTACKS[name][0] + ("" if nodes == 4000 else f", {nodes:,} nodes"),
            VOUCHING[vouch],
            fairness(jobs, "head_start_us.p99", {"all": 300, "remote": 600}.get(vouch, float("inf"))),
            fairness(jobs, "floor_us.p99"),
            fairness(jobs, "early_side_us.p99", 350),
            fairness(jobs, "added_delay_us.p99", 10_000),
            Cell(jobs, refused, percent, 0.001),
            all_fair(jobs, 180 if name == "calm" else WARM_UP_S),
        ]
        for name, vouch, nodes in PEAKS
        for jobs in [f"peak-{name}-{vouch}-*"]
    ],
)

ESTIMATES = Table(
    "Estimates and cold start",
    "estimates-*",
    "4,000 nodes, 1,000 orders/s (20,000 on `clean`), with plain lies. Shares are of peers "
    "with prompt last hops. The oracle knows each hop before the last. Targets: "
    "250 us, 97% (65% on unvouched `internet`), 600 s, and 100 probes in a router's busiest second.",
    [
        "Profile",
        "Vouched for",
        "Too high, p99.9",
        "Within 1 ms",
        "The oracle's",
        "All fair after",
        "Probes",
        "Head start, p99",
        "Floor",
    ],
    [
        [
            f"`{profile}`",
            VOUCHING[vouch],
            Cell(jobs, "estimate_error.all.too_high_us.p999", most=250),
            Cell(jobs, "estimate_error.prompt.within_1ms_share", percent, least=close),
            Cell(jobs, "estimate_error.prompt.oracle_within_1ms_share", percent, least=0),
            all_fair(jobs, 600),
            Cell(jobs, "probes_per_s.router_max", whole, 100),
            fairness(jobs, "head_start_us.p99"),
            fairness(jobs, "floor_us.p99"),
        ]
        for profile, vouch, close in [
            ("clean", "none", 0),
            ("crowded", "none", 0),
            ("internet", "all", 0.97),
            ("internet", "none", 0.65),
            ("routed", "all", 0.97),
            ("routed", "none", 0),
        ]
        for jobs in ["peak-plain-none-*" if profile == "clean" else f"estimates-{profile}-{vouch}-*"]
    ],
)

ROUTES = Table(
    "Route changes",
    "routes-*",
    "`clean`, with remote sites vouched for. A copy is early if it is read over 1 ms before "
    "the median. The first two rows have 4,000 nodes, and the last 1,000.",
    ["", "Early copies", "Target"],
    [
        [
            "20 s after routes shorten, from idle and busy senders",
            fairness("routes-calm-*", in_phase("after 20 s", "early_copies_share"), 0, percent),
            "none",
        ],
        [
            "The same, under false prompts",
            fairness("routes-alarms-*", in_phase("after 20 s", "early_copies_share"), 0, percent),
            "none",
        ],
        ["An hour of churn", fairness("routes-churn-*", "early_copies_share", 0.00005, percent), "0.005%"],
    ],
)

BURSTS = Table(
    "Bursts and failures together",
    "bursts-*",
    "1,000 `clean` nodes with every link vouched for; 4,000 need over 32 GB. "
    "The flow leaps from 20,000 to 100,000 "
    "orders/s while nodes die and pause. Targets: 1 ms, and 0.1% refused.",
    ["Burst from", "Head start, p99", "Added delay, p99", "Refused"],
    [
        [
            label,
            fairness("bursts-*", in_phase(phase, "head_start_us", "p99"), 1000),
            fairness("bursts-*", in_phase(phase, "added_delay_us", "p99"), 10_000),
            Cell("bursts-*", refused_in(phase), percent, 0.001),
        ]
        for label, phase in [("One node", "from one"), ("Five nodes", "from a few"), ("All", "from all")]
    ],
)

TABLES = [PEAK, ESTIMATES, ROUTES, BURSTS]
