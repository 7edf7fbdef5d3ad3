"""Whole venues of real daemons on many machines, beside the same runs in the simulator."""

from .job import Job, Json
from .simulated import in_phase, refused
from .table import Cell, Field, Row, Table, Unit, digits, percent, read, seconds, span, whole

ANY = float("inf")
MACHINES = {"wide": 110, "busy": 110, "faults": 110, "posts": 3, "no-posts": 3}
COLUMNS = ("wide", "busy", "faults", "posts")
LARGE, CALM = ("wide", "busy"), ("wide", "busy", "posts")


def real(run: str) -> Job:
    """By hand, on each machine: $MACHINES lists them all, and $PLACE is its own place among them."""
    options = "--machines $MACHINES --place $PLACE --check 8" + (" --couriers 1" if MACHINES[run] > 3 else "")
    return Job(f"machines-{run}", f"bench/lab/run.sh {run} lab {options} --out $out", 8, 6, real=True)


def simulated(run: str, name: str = "sim", options: str = "", prefix: str = "") -> Job:
    command = f"{prefix}bench/lab/run.sh {run} sim --districts {MACHINES[run]} {options}--out $out"
    return Job(f"machines-{run}-{name}", command, 8, 15)


JOBS = [
    *map(real, MACHINES),
    *map(simulated, MACHINES),
    *(simulated(run, "shared", "--shared-hosts ") for run in LARGE),
    *(simulated(run, "closed", prefix="ATTACK=all:without=open ") for run in LARGE),
]


def head_start(phase: str, percentile: str = "p99") -> Field:
    """In a run with posts, of the orders that went through them."""
    return lambda report: read(report.get("posts") or report, in_phase(phase, "head_start_us", percentile))


def row(label: str, fields: dict[str, Field], unit: Unit = span, most: float = ANY, kind: str = "") -> Row:
    """`kind` ends the name of a simulated job."""

    def cell(run: str) -> str | Cell:
        # The target with posts is a ratio.
        target = ANY if run == "posts" and unit is span else most
        return Cell(f"machines-{run}{kind}", fields[run], unit, target) if run in fields else ""

    return [label, *map(cell, COLUMNS)]


def each(field: Field, runs: tuple[str, ...] = COLUMNS) -> dict[str, Field]:
    return dict.fromkeys(runs, field)


def faulty(report: Json) -> float:
    copies = sum(report["deliveries"][fault] for fault in ("missing", "duplicate", "wrong"))
    return float(copies + sum(report["extra"]["promises"]["broken"].values()))


def core_hours(report: Json) -> float:
    lab = report["extra"]["lab"]
    machines = lab["machines"] + len(lab["outages"])
    return float(
        lab["cores"] / lab["machines"] * machines * (lab["measured_from_s"] + report["seconds"]) / 3600
    )


def busiest(report: Json) -> float:
    return float(max(machine["busy_share"] for machine in report["extra"]["machines"]))


HONEST = each(head_start("honest"), CALM)
ATTACKED = each(head_start("attack"), CALM)

TABLES = [
    Table(
        "Real daemons on many machines",
        "machines-*",
        "One run each, at p99, with every link vouched for: nobody lies for 25 s, then `all` plays for 60. "
        "With faults, a tenth of the machines lose power and Asia is cut off, and the head start is the "
        "others' (simulated: everyone's, once healed). Daemons share cores, which adds too much delay for "
        "these to count.",
        ["", "4,000 at 1,000/s", "512 at 20,000/s", "With faults", "Posts, `routed`"],
        [
            row("Head start, p50", each(head_start("honest", "p50"), CALM)),
            row("Head start", HONEST),
            row("Less lateness", each("extra.lab.phases_less_lateness_us.honest.p99", LARGE), most=1000),
            row("Simulated", HONEST, most=1000, kind="-sim"),
            row("Simulated, `--shared-hosts`", each(HONEST["wide"], LARGE), kind="-shared"),
            ["Without posts", "", "", "", Cell("machines-no-posts", HONEST["posts"])],
            row("Under `all`", {**ATTACKED, "faults": "extra.others.head_start_us.p99"}, most=1000),
            row("Simulated", {**ATTACKED, "faults": head_start("after")}, most=1000, kind="-sim"),
            row("Simulated, `without=open`", each(ATTACKED["wide"], LARGE), most=1000, kind="-closed"),
            row("Added delay", each("added_delay_us.p99"), most=10_000),
            row("Hand-over", each("hand_over_us.p99"), most=1000),
            row("Refused", each(refused), percent),
            row("Bad copies, broken promises", each(faulty), whole, 0),
            row("Greeted after", each("extra.lab.greeted_after_s"), seconds, 60),
            row("Lab's lateness", each("extra.lab.lateness_us.p99")),
            row("Clock's error", each("extra.lab.clock_error_us")),
            ["Machines", *(str(MACHINES[run]) for run in COLUMNS)],
            row("Highest load", each(busiest), percent),
            row("Core-hours", each(core_hours), digits),
        ],
    )
]
