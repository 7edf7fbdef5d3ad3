"""Whole venues of real daemons on many machines, beside the same runs in the simulator."""

from .job import Job, Json
from .simulated import in_phase, refused
from .table import Cell, Field, Row, Table, Unit, digits, percent, read, span, whole

ANY = float("inf")
MACHINES = {"wide": 90, "busy": 90, "faults": 90, "small-faults": 9, "posts": 3, "no-posts": 3}
COLUMNS = ("wide", "busy", "faults", "small-faults", "posts")
LARGE, STEPPED, FAULTS = ("wide", "busy"), ("wide", "busy", "posts"), ("faults", "small-faults")
# Nodes of the widest venue take orders well before this, but do not say that they are fair.
WIDE_START_S = 230


def real(run: str) -> Job:
    """By hand, on each machine: $MACHINES lists them all, and $PLACE is its own place among them."""
    options = "--machines $MACHINES --place $PLACE --check 8" + (" --couriers 1" if MACHINES[run] > 3 else "")
    options += f" --start-limit {WIDE_START_S} --start-anyway" if run == "wide" else ""
    return Job(f"machines-{run}", f"bench/lab/run.sh {run} lab {options} --out $out", 8, 6, real=True)


def simulated(run: str, name: str = "sim", options: str = "") -> Job:
    options += f" --warm-up-limit {WIDE_START_S}" if run == "wide" else ""
    command = f"bench/lab/run.sh {run} sim --districts {MACHINES[run]}{options} --out $out"
    return Job(f"machines-{run}-{name}", command, 8, 15)


JOBS = [
    *map(real, MACHINES),
    *map(simulated, MACHINES),
    *(simulated(run, "shared", " --shared-hosts") for run in LARGE),
]


def head_start(phase: str) -> Field:
    """In a run with posts, of the orders that went through them."""
    return lambda report: read(report.get("posts") or report, in_phase(phase, "head_start_us", "p99"))


def long_span(micros: float) -> str:
    return span(micros) if micros < 1e6 else f"{digits(micros / 1e6)} s"


def row(
    label: str, fields: dict[str, Field], most: float = ANY, unit: Unit = long_span, kind: str = ""
) -> Row:
    """`kind` ends the name of a simulated job."""

    def cell(run: str) -> str | Cell:
        # The target with posts is a ratio.
        target = ANY if run == "posts" and unit is long_span else most
        return Cell(f"machines-{run}{kind}", fields[run], unit, target) if run in fields else ""

    return [label, *map(cell, COLUMNS)]


def each(field: Field, runs: tuple[str, ...] = COLUMNS) -> dict[str, Field]:
    return dict.fromkeys(runs, field)


def bad_copies(report: Json) -> float:
    return float(sum(report["deliveries"][fault] for fault in ("missing", "duplicate", "wrong")))


def breaches(report: Json) -> float:
    return float(sum(report["extra"]["promises"]["broken"].values()))


def core_hours(report: Json) -> float:
    lab = report["extra"]["lab"]
    cores = lab["cores"] / lab["machines"] * (lab["machines"] + len(lab["outages"]))
    return float(cores * (lab["measured_from_s"] + report["seconds"]) / 3600)


def busiest(report: Json) -> float:
    return float(max(machine["busy_share"] for machine in report["extra"]["machines"]))


HONEST, ATTACKED = each(head_start("honest"), STEPPED), each(head_start("attack"), STEPPED)
OTHERS, HEALED = each("extra.others.head_start_us.p99", FAULTS), each(head_start("after"), FAULTS)
PUNCTUAL = "extra.lab.phases_less_lateness_us"

TABLES = [
    Table(
        "Real daemons on many machines",
        "machines-*",
        "One run each, at p99; none counts. Faults cut Asia off and a tenth of the machines' power; the head "
        "start is then the others' (simulated: everyone's, once healed). The first three runs overloaded the "
        "lab. The first was ended with nodes still catching up. The second's breaches were probably the "
        "recorder's. The 4,000 are simulated for just 10 s, so orders in flight as the attack begins set "
        "their first figure.",
        ["", "4,000 at 1,000/s", "512 at 20,000/s", "With faults", "40, with faults", "Posts, `routed`"],
        [
            row("Head start, nobody lying", HONEST),
            row("Less lateness", each(f"{PUNCTUAL}.honest.p99", LARGE), 1000),
            row("That, at 20% load", each(f"{PUNCTUAL}.light.p99", LARGE), 1000),
            row("Simulated", HONEST, 1000, kind="-sim"),
            row("With `--shared-hosts`", each(HONEST["wide"], LARGE), kind="-shared"),
            ["Real, without posts", "", "", "", "", Cell("machines-no-posts", HONEST["posts"])],
            row("Under `all`", ATTACKED | OTHERS, 1000),
            row("Simulated", ATTACKED | HEALED, 1000, kind="-sim"),
            row("Hand-over", each("hand_over_us.p99"), 1000),
            row("Refused", each(refused), 0.001, percent),
            row("Bad copies", each(bad_copies), 0, whole),
            row("Breaches", each(breaches), 0, whole),
            row("Lab's lateness", each("extra.lab.lateness_us.p99")),
            row("Clock's error", each("extra.lab.clock_error_us")),
            ["Machines", *(str(MACHINES[run]) for run in COLUMNS)],
            row("Highest load", each(busiest), unit=percent),
            row("Core-hours", each(core_hours), unit=digits),
        ],
    )
]
