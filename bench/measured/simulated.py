"""The simulator's head start: at peak load, on harder networks, in open venues and under churn."""

from .job import Job, Json
from .table import Cell, Field, Row, Table, Unit, percent, seconds, span, whole

SEEDS = (1, 2, 3)
ANY = float("inf")
LISTED = "--vouch all --pin-subnets"
LIES = "--attack slow-replies+phantom-hops"
LISTED_START_S, OPEN_START_S = 300, 600
ATTACKS = {"rest": "all:without=queue-at-sender+hide-address", "all": "all"}
HARDER = ("internet", "routed")
OPEN_CASES = {
    ("clean", "host-only"): 1.4,
    ("clean", "all"): 1.2,
    ("routed", "host-only"): 3.9,
}
"""With their minutes."""
HARDER_NODES, OPEN_NODES, CHURN_NODES = 200, 200, 120


def runs(name: str, nodes: int, options: str, minutes: float, gib: float = 1, threads: int = 1) -> list[Job]:
    """One for each seed. Threads wait for each other, so eight of them keep about seven cores busy."""
    command = f"evencast sim run --nodes {nodes} {options} --no-twin --threads {threads} --out $out"
    cores = threads - threads // 8
    return [Job(f"{name}-{it}", f"{command} --seed {it}", cores, minutes, gib=gib) for it in SEEDS]


def listed(warm_up_s: int) -> str:
    return f"{LISTED} --warm-up-least {warm_up_s} --warm-up-limit {warm_up_s}"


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


def all_fair(jobs: str, most: float, limit_s: int) -> Cell:
    return Cell(jobs, "extra.cold_start.all_fair_s", seconds, most, endless=f"over {limit_s} s")


PICTURE = Job(
    "picture",
    f"for estimator in none anchor; do evencast sim run --nodes 500 --rate 1000 --seconds 3 {LISTED} "
    f"{LIES} --no-twin --threads 1 --estimator $estimator --out $out/$estimator; done; "
    "evencast world picture $out/none $out/anchor > $out/picture.svg",
    1,
    1,
    "picture.svg",
)

PEAK_FLOW, FLOW = "--rate 20000 --seconds 1", "--rate 2000 --seconds 2"
CHURN = "--rate 25 --scenario bench/measured/ten-minutes-of-churn.toml --step-us 5000"
# Seconds before measuring, and the minutes that a run takes. Waiting longer does not help under `all`.
PEAK_START_S, PEAK_MINUTES = {"all": 180, "rest": LISTED_START_S}, {"all": 13, "rest": 16}
GROUPS = [
    *(
        runs(
            f"peak-{name}",
            4000,
            f"{PEAK_FLOW} {listed(PEAK_START_S[name])} --attack {it}",
            PEAK_MINUTES[name],
            28,
            8,
        )
        for name, it in ATTACKS.items()
    ),
    *(
        runs(
            f"harder-{profile}",
            HARDER_NODES,
            f"{FLOW} --profile {profile} {listed(LISTED_START_S)} --attack {ATTACKS['rest']}",
            5.5,
        )
        for profile in HARDER
    ),
    *(
        runs(
            f"open-{profile}-{attack}",
            OPEN_NODES,
            f"{FLOW} --profile {profile} --attack {attack} --warm-up-limit {OPEN_START_S}",
            minutes,
        )
        for (profile, attack), minutes in OPEN_CASES.items()
    ),
    runs("churn", CHURN_NODES, f"{CHURN} {LISTED} {LIES} --warm-up-limit {LISTED_START_S}", 3.3),
]
JOBS = [PICTURE, *(job for group in GROUPS for job in group)]

COLUMNS = [
    "Head start",
    "Floor",
    "Early side",
    "Outside queues",
    "Added delay",
    "Less queues",
    "Refused",
    "All fair after",
    "Probes",
]


def under(attack: str) -> str:
    whole_of, _, left_out = attack.partition(":without=")
    return f"`{whole_of}`" + (f" without `{left_out.replace('+', '` and `')}`" if left_out else "")


def figures(jobs: str, head_start_us: float, early_us: float, start_s: int, limit_s: int) -> Row:
    return [
        fairness(jobs, "head_start_us.p99", head_start_us),
        fairness(jobs, "floor_us.p99"),
        fairness(jobs, "early_side_us.p99", early_us),
        fairness(jobs, "unqueued_head_start_us.p99", head_start_us),
        Cell(jobs, "added_delay_us.p99", most=10_000),
        Cell(jobs, "unqueued_added_delay_us.p99", most=10_000),
        Cell(jobs, refused, percent, 0.001),
        all_fair(jobs, start_s, limit_s),
        Cell(jobs, "probes_per_s.router_max", whole, 100),
    ]


PEAK = Table(
    "A listed venue at peak load",
    "peak-*",
    "There are 4,000 `clean` nodes, and 20,000 orders/s flow for 1 s. Times are at p99. Attacks begin before "
    f"the first probe, and measuring begins {PEAK_START_S['rest']} s later, "
    f"or {PEAK_START_S['all']} s under `all`. With `queue-at-sender`, colluders hold "
    "queues of 30 ms in busy publishers' uplinks, which no sender can undo. *Outside queues* is the head "
    "start without the members who share such a link, and *less queues* is the added delay less the queue "
    "that a publisher's copies meet on their way out. *Probes* is the most that one router gets in any "
    "second. The targets are 600 us, an early side of 250 us, 10 ms of added delay, 180 s and 100 probes.",
    ["Under", *COLUMNS],
    [
        [under(it), *figures(f"peak-{name}-?", 600, 250, 180, PEAK_START_S[name])]
        for name, it in ATTACKS.items()
    ],
)


def above_floor(report: Json) -> float | None:
    head_start = report["head_start_us"]["p99"]
    return None if head_start is None else float(head_start - report["floor_us"]["p99"])


HARDER_NETWORKS = Table(
    "A listed venue on harder networks",
    "harder-*",
    f"{HARDER_NODES} nodes take 2,000 orders/s for 2 s, from {LISTED_START_S} s after the start, under "
    f"{under(ATTACKS['rest'])}. These networks are asymmetric, which raises the floor. The targets are 3 ms "
    "above the floor, 300 s and 100 probes. **They are for 1,000 nodes under the whole of `all`**, and a "
    "smaller venue starts sooner and sends fewer probes.",
    ["Profile", *COLUMNS, "Above the floor"],
    [
        [f"`{profile}`", *figures(jobs, ANY, ANY, 300, LISTED_START_S), fairness(jobs, above_floor, 3000)]
        for profile in HARDER
        for jobs in [f"harder-{profile}-?"]
    ],
)

OPEN_VENUES = Table(
    "An open venue",
    "open-*",
    f"The roster lists no site, so each of {OPEN_NODES} members is surveyed, and 2,000 orders/s flow for 2 "
    "s. The targets under `host-only` are 3.5 ms and an early side of 400 us on `clean`, and a start "
    "within 600 s elsewhere. **They are for 4,000 and 1,000 nodes**, and a smaller venue starts sooner and "
    "has fewer colluders.",
    ["Profile", "Under", *COLUMNS],
    [
        [
            f"`{profile}`",
            under(attack),
            *figures(f"open-{profile}-{attack}-?", head_start_us, early_us, 600, OPEN_START_S),
        ]
        for profile, attack in OPEN_CASES
        for head_start_us, early_us in [(3500, 400) if profile == "clean" else (ANY, ANY)]
    ],
)

UNDER_CHURN = Table(
    "Ten minutes of churn",
    "churn-*",
    f"In a listed venue of {CHURN_NODES} `clean` nodes that takes 25 orders/s, 1% of routes change each "
    "minute, and 1% of nodes join or leave. Colluders slow their replies and forge hops. The target is "
    "0.005%, and **it is for 1,000 nodes**.",
    ["Copies read over 1 ms before the median", "Head start, p50", "Head start, p99"],
    [
        [
            fairness("churn-?", "early_copies_share", 0.00005, percent),
            fairness("churn-?", "head_start_us.p50"),
            fairness("churn-?", "head_start_us.p99"),
        ]
    ],
)

TABLES = [PEAK, HARDER_NETWORKS, OPEN_VENUES, UNDER_CHURN]
