"""Orders that go through posts: under attack, and by the size of the fleet."""

from .job import Job, Json
from .simulated import ANY, LISTED, refused, runs, took_nothing
from .table import Cell, Field, Row, Table, Unit, read, seconds, span, whole

NODES, SMALL = 500, 250
SIZES = (12, 24, 40, 60, 80)
MOST_DELAY_US = 25_000
WARM_UP_S, CALM_WARM_UP_S = 150, 90
BRIEF = "--rate 1000 --seconds 1"
# A new queue makes orders late for a moment, which must not be a large part of the run.
ALL = "--attack all --rate 400 --seconds 10"
POWERS = {"false-fact": "false-fact", "routers": "own-router+jam-router"}


def fleets(size: int = 80, warm_up_s: int = WARM_UP_S) -> str:
    return f"{LISTED} --profile routed --posts {size} --borrow --warm-up-limit {warm_up_s}"


GROUPS: list[list[Job]] = [
    runs("posts-calm", 1000, f"{fleets(80, CALM_WARM_UP_S)} {BRIEF}", 3.2, gib=2),
    runs("posts-all", SMALL, f"{fleets()} {ALL}", 4.7),
    *(runs(f"posts-size-{it}", NODES, f"{fleets(it, CALM_WARM_UP_S)} {BRIEF}", 1.3) for it in SIZES),
    *(runs(f"posts-{name}", SMALL, f"{fleets()} --attack {it} {BRIEF}", 1.4) for name, it in POWERS.items()),
    runs("posts-clocks", SMALL, f"{fleets()} --clock-error 2 {BRIEF}", 1.2),
]
JOBS = [job for group in GROUPS for job in group]


def counts(report: Json) -> bool:
    """A report's own `counts` holds borrowers' orders to the added delay of orders without posts."""
    return refused(report) < 0.001 and read(report, "added_delay_us.p99") <= MOST_DELAY_US


def cell(name: str, field: Field, most: float = ANY, unit: Unit = span) -> Cell:
    return Cell(f"posts-{name}-*", field, unit, most, void=took_nothing, counts=counts)


def figures(label: str, nodes: int, name: str, head_start_us: float = ANY, lead_us: float = ANY) -> Row:
    endless = f"over {CALM_WARM_UP_S if name == 'calm' else WARM_UP_S} s"
    return [
        label,
        whole(nodes),
        cell(name, "head_start_us.p99", head_start_us),
        cell(name, "unqueued_head_start_us.p50"),
        cell(name, "unqueued_head_start_us.p99"),
        cell(name, "early_side_us.p99", lead_us),
        cell(name, "added_delay_us.p99", MOST_DELAY_US),
        cell(name, "unqueued_added_delay_us.p99", MOST_DELAY_US),
        cell(name, "posts.fed_ahead_us.p99", 20_000),
        Cell(f"posts-{name}-*", "extra.cold_start.all_fair_s", seconds, 120, endless=endless),
    ]


ATTACKED = Table(
    "Through posts",
    "posts-*",
    "The venue is listed. The five busiest publishers each have up to 80 posts, placed "
    "by `evencast posts plan`, and every other honest node borrows them. The figures are over all orders, "
    "at p99 unless they say otherwise. Under `all`, some honest peers share a link that holds a queue of "
    "30 ms, and so do the busiest publishers. No sender can undo that, so the head start is also given "
    "without those peers, and the added delay less those queues. **The targets are for 1,000 nodes under "
    "`all`, so every row is of an easier venue**: 80 posts cover more of a small venue's sites. The lead of "
    "a host is how long before its instant an order or a share is at a post. An owner counts as fair once "
    "its fleet has timed its peers. A borrower does not while more than one peer in fifty is late, "
    "colluders included.",
    [
        "",
        "Nodes",
        "Head start",
        "Without queued peers, p50",
        "p99",
        "Early side",
        "Added delay",
        "Less queues",
        "Lead of a host",
        "All fair after",
    ],
    [
        figures("`routed`, no attack", 1000, "calm", 2000),
        figures("`routed`, `all`", SMALL, "all", 2000),
        *(figures(f"`routed`, `{attack}`", SMALL, name, lead_us=2500) for name, attack in POWERS.items()),
        figures("`routed`, no attack, every clock off by up to 2 ms", SMALL, "clocks", 7000),
    ],
)

SIZE_TABLE = Table(
    "What each post buys",
    "posts-size-*",
    f"This is the head start at p99 over all orders, among {NODES} `routed` nodes with no attack. A larger "
    "venue has more sites, and needs more posts for the same figure.",
    ["Posts in each fleet", *map(str, SIZES)],
    [["Head start", *(cell(f"size-{size}", "head_start_us.p99") for size in SIZES)]],
)

TABLES = [ATTACKED, SIZE_TABLE]
