"""Orders that go through posts: at full size, by the size of the fleet, borrowed, and from real daemons."""

from .job import Job, Json
from .simulated import SEEDS, refused, took_nothing
from .table import Cell, Field, Row, Table, Unit, percent, read, span, whole

ANY = float("inf")
PROFILES = ("internet", "routed")
SIZES = (6, 12, 24, 40, 60)
SEATS = "--attack post-seat+pick-post+withhold"
UNQUEUED = "all:without=queue-at-sender"
PEAK = "--posts 60 --rate 20000"


def run(name: str, nodes: int, minutes: float, options: str) -> Job:
    cores = max(2, nodes // 500)
    command = f"evencast sim run --nodes {nodes} --vouch all {options} --warm-up-limit 600 --threads {cores}"
    return Job(f"posts-{name}", f"{command} --out $out", cores, minutes)


def of_profile(profile: str) -> list[Job]:
    peak = f"--profile {profile} {PEAK} --seconds 1"
    sized = f"--profile {profile} --rate 2000 --seconds 3 --no-twin {SEATS}"
    return [
        *(run(f"all-{profile}-{it}", 4000, 30, f"{peak} --attack all --no-twin --seed {it}") for it in SEEDS),
        run(f"unqueued-{profile}", 1000, 20, f"{peak} --attack {UNQUEUED} --no-twin"),
        run(f"gain-all-{profile}", 500, 15, f"{peak} --attack all --no-noise"),
        run(f"gain-unqueued-{profile}", 500, 15, f"{peak} --attack {UNQUEUED} --no-noise"),
        run(f"borrowed-{profile}", 1000, 20, f"{peak} {SEATS} --borrow --traitors 1 --no-twin"),
        *(run(f"size-{size:02}-{profile}", 1000, 8, f"{sized} --posts {size}") for size in SIZES),
    ]


CHANGES = f"--profile internet {PEAK} --spare-posts 6 --scenario testbed/sim/scenarios/post-changes.toml"
TRUSTING = f"--profile routed {PEAK} --seconds 1 --no-twin --dense-credit 12"
# By hand, on each machine, as those of `machines` are.
LAB = (
    "evencast lab run --nodes 100 --rate 100 --seconds 30 --vouch all --posts 60 --attack all:start=0s "
    "--no-twin --start-limit 200 --start-anyway --machines $MACHINES --place $PLACE --out $out"
)

JOBS = [
    *(job for profile in PROFILES for job in of_profile(profile)),
    run("unqueued-trusting", 1000, 20, f"{TRUSTING} --attack {UNQUEUED}"),
    run("borrowed-trusting", 1000, 20, f"{TRUSTING} {SEATS} --borrow --traitors 1"),
    run("changes", 1000, 20, CHANGES),
    *(Job(f"lab-posts-{it}", f"{LAB} --profile {it}", 8, 5, real=True) for it in PROFILES),
]


def posts_count(report: Json) -> bool:
    """A report's own `counts` also holds the orders that had no posts to their 10 ms."""
    return refused(report) < 0.001 and read(report, "posts.added_delay_us.p99") <= 25_000


def cell(jobs: str, field: Field, most: float = ANY, unit: Unit = span) -> Cell:
    is_of_all = field == "head_start_us.p99"
    counts = (lambda report: bool(report["counts"])) if is_of_all else posts_count
    return Cell(jobs, field, unit, most, void=took_nothing, counts=counts)


def gain(report: Json) -> float:
    return max(read(report, f"posts.gain_us.{who}") for who in ("best_colluder", "coalition"))


def figures(label: str, profile: str, jobs: str, twins: str | None = None) -> Row:
    p50, p99 = {"internet": (ANY, 2000), "routed": (3000, 16_000)}[profile]
    return [
        f"`{profile}`{label}",
        cell(jobs, "posts.head_start_us.p50", p50),
        cell(jobs, "posts.head_start_us.p99", p99),
        cell(jobs, "head_start_us.p99"),
        cell(jobs, "posts.best_seat_us", 1500),
        cell(twins, gain, 250) if twins else "",
        cell(jobs, "posts.added_delay_us.p99", 25_000),
    ]


def in_phase(name: str, field: str) -> Field:
    return lambda report: max(read(it, field) for it in report["posts"]["phases"] if name in it["name"])


def size(count: int) -> Row:
    jobs = (f"posts-size-{count:02}-{profile}" for profile in PROFILES)
    fields = ("posts.head_start_us.p99", "head_start_us.p99")
    return [str(count), *(cell(job, field) for job in jobs for field in fields)]


HEADER = ["", "Head start, p50", "p99", "All orders", "Best seat", "Gain", "Added delay"]

PEAK_TABLE = Table(
    "Through 60 posts",
    "posts-*",
    "20,000 orders/s, everything vouched for. `all` has 4,000 nodes and three seeds, gains 500 nodes, and "
    "the rest 1,000. Unqueued is `all` without `queue-at-sender`. "
    "One lender in five colludes.",
    HEADER,
    [
        row
        for it in PROFILES
        for row in (
            figures(", `all`", it, f"posts-all-{it}-*", f"posts-gain-all-{it}"),
            figures(", unqueued", it, f"posts-unqueued-{it}", f"posts-gain-unqueued-{it}"),
            figures(", `--borrow`", it, f"posts-borrowed-{it}"),
        )
    ]
    + [
        figures(f", {label}, `--dense-credit 12`", "routed", f"posts-{name}-trusting")
        for name, label in [("unqueued", "unqueued"), ("borrowed", "`--borrow`")]
    ],
)

FAULTS = Table(
    "Posts under change",
    "posts-changes",
    "1,000 `internet` nodes at peak.",
    ["Early copies", "Missing", "p99, 1 s after a kill", "Owner's Mbit/s at 4,000"],
    [
        [
            cell("posts-changes", "posts.early_copies_share", 0, percent),
            cell("posts-changes", "deliveries.missing", 0, whole),
            cell("posts-changes", in_phase("killed, after", "head_start_us.p99"), 2000),
            Cell("posts-all-*", "extra.busiest_publisher.mbit_s_out", whole, 1000),
        ]
    ],
)

SIZE_TABLE = Table(
    "What each post buys",
    "posts-size-*",
    "Head start at p99, at 1,000 nodes.",
    ["Posts", "`internet`", "All orders", "`routed`", "All orders"],
    [size(count) for count in SIZES],
)

REAL = Table(
    "Real posts",
    "lab-posts-*",
    "100 nodes, 100 orders/s, `all:start=0s`.",
    HEADER,
    [figures("", profile, f"lab-posts-{profile}") for profile in PROFILES],
)

TABLES = [PEAK_TABLE, FAULTS, SIZE_TABLE, REAL]
