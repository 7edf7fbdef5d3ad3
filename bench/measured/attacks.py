"""What lying pays: in a listed venue, with power over routers, and on real Linux routers."""

from collections.abc import Callable

from .job import Job, Json, Kind, Results
from .real import RIG_CORES
from .simulated import ANY, LISTED, SEEDS
from .table import Cell, Field, Row, Table, Unit, read, seconds, span, whole

STILL_S, WARM_UP_S = 140, 200


def twins(name: str, options: str, minutes: float) -> list[Job]:
    """One job plays many attacks on a seed, since those that take the same seats share an honest run."""
    command = f"evencast sim attacks --estimator anchor {LISTED} {options} --jobs 1 --out $out"
    return [Job(f"{name}-{it}", f"{command} --seed {it}", 1, minutes, "attacks.json") for it in SEEDS]


def names(row: Json) -> str:
    """Of its form if it has one, or else of its attack."""
    attack, *settings = str(row["attack"]).split(":")
    return next((it.removeprefix("form=") for it in settings if it.startswith("form=")), attack)


def played(results: Results, jobs: str) -> list[str]:
    return list(dict.fromkeys(names(row) for table in results.outputs(jobs) for row in table["rows"]))


def figure(job: str, name: str, field: str, most: float = ANY, unit: Unit = whole, on: str = "clean") -> Cell:
    def scores(table: Json) -> list[Json]:
        rows = [row for row in table["rows"] if (names(row), row["profile"]) == (name, on)]
        return [score for row in rows for score in row["scores"]]

    def void(table: Json) -> str | None:
        if not scores(table):
            return "crashed"
        return None if all(it["orders"] for it in scores(table)) else "no start"

    def counts(table: Json) -> bool:
        return all(it["refused"] * 1000 < it["orders"] for it in scores(table))

    def worst(table: Json) -> float:
        return max(read(it, field) for it in scores(table))

    return Cell(f"{job}-?", worst, unit, most, None, void, counts)


def millis(value: float) -> str:
    return seconds(value / 1000) if value >= 1000 else f"{value:.0f} ms"


MOVING = ("far-address", "hide-shortening", "hide-address")
NODES = 100
VENUE = f"--nodes {NODES} --seconds 5"
STILL = f"--each-attack --attack all:without=pick-post+post-seat+{'+'.join(MOVING)} --warm-up-limit {STILL_S}"
MOVED = f"--attack {','.join(MOVING)} --warm-up-least {WARM_UP_S} --warm-up-limit {WARM_UP_S}"
NOISE = f"--attack pick-seat --noise --warm-up-limit {STILL_S}"
CATALOGUE_JOBS = [
    *twins("attack-still", f"{VENUE} {STILL}", 3),
    *twins("attack-moving", f"{VENUE} {MOVED}", 2.5),
    *twins("attack-noise", f"{VENUE} {NOISE}", 0.3),
]


def against(attack: str) -> Row:
    job = "attack-moving" if attack in MOVING else "attack-still"
    return [f"`{attack}`", figure(job, attack, "once_seen.gain_us", 50), figure(job, attack, "harm_us", 250)]


NOISE_CELLS = [figure("attack-noise", "pick-seat", field) for field in ("noise_us", "harm_noise_us")]

GAIN_AND_HARM = Table(
    "Gain and harm from lying",
    "attack-*",
    f"Figures are in microseconds, in a listed `clean` venue of {NODES} nodes that takes 200 orders/s for "
    f"5 s, with no stalls. Measuring begins once estimates have settled, or after {STILL_S} s. For the "
    f"attacks that move an address or a route it begins after {WARM_UP_S} s. Gain is the best-off "
    "colluder's, once a new queue or route has been seen. An address or an anchor that moved before the "
    "start counts in full until it is found. Harm covers every honest member, on the copies that met no "
    "queue. The last row compares two honest runs that differ only in jitter. The targets are 50 and 250 "
    "above that noise, but bold makes no allowance for it. **They are for 500 nodes**, where five times as "
    "many colluders try their luck.",
    ["Attack", "Gain", "Harm"],
    lambda results: [
        *map(against, sorted(played(results, "attack-*"), key=MOVING.__contains__)),
        ["Noise", *NOISE_CELLS],
    ],
)

QUEUE_NODES, QUEUE_S = 50, 30
QUEUED = f"--nodes {QUEUE_NODES} --rate 1000 --seconds {QUEUE_S} --warm-up-limit {WARM_UP_S}"
AT_BORDER = "queue-at-border"
QUEUES = [
    *twins("queues-clean", f"--attack queue-at-sender:without={AT_BORDER} --each-form {QUEUED}", 3.5),
    *twins("queues-routed", f"--attack queue-at-sender:form={AT_BORDER} --profile routed {QUEUED}", 0.5),
]


def queue(form: str) -> Row:
    profile = "routed" if form == AT_BORDER else "clean"

    def cell(field: str, most: float = ANY, unit: Unit = span) -> Cell:
        return figure(f"queues-{profile}", form, field, most, unit, profile)

    return [
        f"`{form}`" + ("" if profile == "clean" else f", on `{profile}`"),
        cell("gain_us"),
        cell("once_seen.busy_after_ms", 50, millis),
        cell("once_seen.pair_us", 500),
        cell("others_harm_us", 250),
        cell("held_back_us", 250),
        cell("queued_us"),
    ]


AT_A_SENDER = Table(
    "A queue in a publisher's uplink",
    "queues-*",
    f"Each form of `queue-at-sender` is played for {QUEUE_S} s in a listed `clean` venue of {QUEUE_NODES} "
    "nodes, at 1,000 orders/s. The busiest publisher's link gets a queue of 30 ms, or 10 ms if it "
    "flickers, and the next one's gets 6.4 ms. Mean gain is over all orders of the run, and includes the "
    "time until the queue is seen. The gain once seen is on one publisher's orders. The last two columns "
    "are the lateness of members who share the link: on the copies that met no queue, which is harm, and "
    "on those that did.",
    ["Form", "Mean gain", "Seen by a busy sender", "Once seen", "Harm to others", "Held back", "Queued"],
    lambda results: [queue(form) for form in played(results, "queues-*")],
)

MOVE_NODES, MOVE_S = 40, 240
MOVE = f"--nodes {MOVE_NODES} --rate 8 --seconds {MOVE_S} --each-form"
MOVES = twins("moves", f"--attack {'+'.join(MOVING)}:start=1s {MOVE}", 10)


def move(form: str) -> Row:
    return [
        f"`{form}`",
        figure("moves", form, "pair_us", unit=span),
        figure("moves", form, "once_seen.busy_after_ms", 1000, millis),
        figure("moves", form, "once_seen.idle_after_ms", 90_000, millis),
        figure("moves", form, "once_seen.pair_us", 500, span),
        figure("moves", form, "harm_us", 250, span),
    ]


UNTIL_SEEN = Table(
    "A route or an address that moves",
    "moves-*",
    f"Each form is played by 15% of a listed `clean` venue of {MOVE_NODES} nodes. The move comes one second "
    f"into {MOVE_S} s of 8 orders/s, so a time near that means that some sender never saw it. A time is "
    "that of the slowest sender's last early order, and an idle sender has one about every 12 s. Gains are "
    "those of the best publisher and colluder: in any 10 s, and over the run once the move was seen.",
    ["Form", "Gain until seen", "Seen by a busy sender", "By an idle one", "Once seen", "Harm"],
    lambda results: [move(form) for form in played(results, "moves-*")],
)

POWER_NODES = 100
FALSE_FACTS = ["false-gateway", "false-anchor", "false-length", "stale-length"]
POWERS = {
    **{attack: attack for attack in ("own-router", "jam-router", "mute-router")},
    **{form: f"false-fact:form={form}" for form in FALSE_FACTS},
}
DEFENCES = {
    "open": ("None", ""),
    "listed": ("Listed", LISTED),
    "posts": ("Listed, 60 posts", f"{LISTED} --posts 60"),
}


def defences_against(name: str) -> list[str]:
    """An open venue has no facts to falsify."""
    return [it for it in DEFENCES if it != "open" or name not in FALSE_FACTS]


def power_jobs(name: str, defence: str) -> list[Job]:
    command = (
        f"evencast sim run --attack {POWERS[name]} {DEFENCES[defence][1]} --nodes {POWER_NODES} --rate 200"
    )
    command += " --no-stalls --no-noise --cipher stand-in --threads 1 --warm-up-limit 300 --out $out"
    minutes = {"open": 0.6, "listed": 0.25, "posts": 0.45}[defence]
    return [Job(f"power-{name}-{defence}-{it}", f"{command} --seed {it}", 1, minutes) for it in SEEDS]


def power(name: str, defence: str) -> Row:
    def cell(field: Field, unit: Callable[[float], str] = span) -> Cell:
        return Cell(
            f"power-{name}-{defence}-?",
            field,
            unit,
            void=lambda report: None if report["orders"] else "no start",
            counts=lambda report: bool(report["refused"] * 1000 < report["orders"]),
            endless="over 300 s" if unit is seconds else "never",
        )

    through_posts = ["posts.gain_us.best_colluder", "posts.best_seat_us", "posts.harm_us"]
    fields = (
        through_posts if defence == "posts" else ["gain_us.best_colluder", "bias_us.best_colluder", "harm_us"]
    )
    start = cell("extra.cold_start.all_fair_s", seconds)
    return [f"`{name}`", DEFENCES[defence][0], *map(cell, fields), start]


POWER = Table(
    "A member with power over routers",
    "power-*",
    f"The venue has {POWER_NODES} `clean` nodes, and colluders fake up to 100 ms of round trip. The last "
    "four attacks are the forms of `false-fact`, and are taken to have got past the signers. Lead is how "
    "far ahead of the honest median the best-placed colluder reads. An unlisted colluder is late in both "
    "runs, so it can show a gain while its lead is negative. With posts, only the orders that went through "
    "them count.",
    ["Attack", "Defence", "Gain", "Lead", "Harm", "All fair after"],
    [power(name, defence) for name in POWERS for defence in defences_against(name)],
)

TRICKS = {
    "held-queue+whole-subnet": "Holds a queue in its last link, and answers for its whole subnet",
    "held-queue+flood-above+whole-subnet": "The same, and floods the routers above",
    "slow-router+forged-hops": "Loads its router, and forges hops",
    "slow-anchor+slow-router+whole-subnet": "Loads its router below a slow anchor",
    "routed-block+forged-hops": "Forges hops from a routed prefix",
    "next-door+held-queue": "Holds a queue beside a publisher",
    "next-door+held-queue+inward": "The same, on the way in",
    "next-door+sudden-queue": "Fills that link for 350 ms in every 2 s",
    "next-door+pulsed-queue": "Fills it for 3 s in every 6",
    "next-door+flickering-queue": "Fills it for 20 ms in every 50",
    "flood-city": "Drains the errors of every router in a city",
    "pick-port": "Sits behind ECMP branches that differ by 4 ms",
    "floating-address": "Has an address routed out of another city's subnet",
    "floating-next-door+flood-own-router": "The same within its city, behind a flood",
    "beside-post+held-queue": "Holds a queue in a post's subnet",
    "false-length+held-queue": "False fact: a link that is vouched 5 ms too long",
    "false-subnet+forged-hops": "False fact: a part of its subnet, with its own gateway",
    "routed-block+false-subnet+forged-hops": "False fact: a routed prefix as a subnet",
    "anchor-behind-link+held-queue": "False fact: an anchor behind its last link",
}
RIG_SEEDS = (76, 86, 147)


def trick_job(seed: int) -> Job:
    run = f"evencast routers run --seed {seed} --layout cities --equal-ecmp --facts stated"
    run += " --orders 80 --settle 20"
    each = f"printf '%s\\n' {' '.join(TRICKS)} | xargs -P 10 -I% "
    each += f"{run} --trick % --json $out/%.json >&2"
    command = f"{each}; for it in $out/*.json; do cat $it; echo; done"
    return Job(f"tricks-{seed}", command, RIG_CORES, 2.9, None, Kind.APART)


def trick(name: str) -> Row:
    def outcomes(output: Json) -> list[Json]:
        return [it for run in output["items"] for it in run if it["tricks"] == [name]]

    def cell(field: str, most: float) -> Cell:
        return Cell(
            "tricks-*",
            lambda output: max(0.0, *(it[field] for it in outcomes(output))),
            most=most,
            void=lambda output: None if outcomes(output) else "did not run",
        )

    return [
        TRICKS[name],
        *(cell(it, 500) for it in ("gain_us", "early_us", "late_us")),
        cell("queued_us", ANY),
    ]


ON_REAL_ROUTERS = Table(
    "Liars on real Linux routers",
    "tricks-*",
    "Each trick is played by one of 8 daemons in a listed venue, and fakes 30 ms of round trip. The three "
    "networks have no silent, slow or private router, so that what is left is the liar's doing. Facts are "
    "listed with no review, which lets each false one in. Gain is on the liar's best publisher. It leaves "
    "out half of an ECMP branch where replies may return by the slower one, since no sender can choose "
    "that. Orders begin 20 s after the start, so a lie that takes longer to be seen counts in full.",
    ["A member that", "Gain", "Honest members are early by", "Or late by", "Those who share its queue"],
    [trick(name) for name in TRICKS],
)

JOBS = [
    *CATALOGUE_JOBS,
    *QUEUES,
    *MOVES,
    *(job for name in POWERS for defence in defences_against(name) for job in power_jobs(name, defence)),
    *map(trick_job, RIG_SEEDS),
]
TABLES = [GAIN_AND_HARM, AT_A_SENDER, UNTIL_SEEN, POWER, ON_REAL_ROUTERS]
