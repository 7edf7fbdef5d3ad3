"""Gain and harm under each attack, and under those that need power over routers."""

from .job import Job, Json
from .simulated import fairness, runs
from .table import Cell, Field, Row, Table, whole

THREAT_MODEL = [
    *("slow-replies", "creep", "slow-neighbours", "phantom-hops", "borrowed-hops", "routed-block"),
    *("ttl-first", "pick-port", "pick-seat", "silence-router", "silence-town", "false-icmp"),
    *("flood-router", "hide-shortening", "two-faced-path", "false-hints", "rush-panel", "crowd-victim"),
    *("false-alarms", "far-address", "early-repair", "withhold", "crowd-city", "equivocate", "stuff"),
    *("skip-hold", "all"),
]
POWER_OVER_ROUTERS = ["own-router", "jam-router", "mute-router"]

TARGETS_US = {"clean": (50, 250), "internet": (250, 1000), "routed": (250, 1000)}
"""Gain and harm."""

DEFENCES = {
    "default": ("None", ""),
    "listed": ("Sites listed, `pinned_only`", "--vouch all --pin-subnets --landmarks"),
}


def twins(name: str, attack: str, options: str, minutes: float) -> Job:
    command = "evencast sim attacks --estimator anchor --nodes 500 --warm-up-limit 900 --seeds 3 --jobs 3"
    return Job(name, f"{command} --attack {attack} {options} --out $out", 3, minutes, "attacks.json")


def worst(*fields: str) -> Field:
    def over_seeds(table: Json) -> float | None:
        figures = [score[field] for score in table["rows"][0]["scores"] for field in fields]
        return None if None in figures else float(max(figures))

    return over_seeds


def took_nothing(table: Json) -> str | None:
    return "no start" if any(score["orders"] == 0 for score in table["rows"][0]["scores"]) else None


def refused_few(table: Json) -> bool:
    return all(score["refused"] * 1000 < score["orders"] for score in table["rows"][0]["scores"])


def micros(job: str, field: Field, most: float = float("inf")) -> Cell:
    return Cell(job, field, whole, most, void=took_nothing, counts=refused_few)


GAIN = worst("gain_us", "coalition_us")

JOBS = [
    *(
        twins(f"attack-{profile}-{attack}", attack, f"--profile {profile} --seconds 20", 3)
        for profile in TARGETS_US
        for attack in THREAT_MODEL
    ),
    *(
        twins(f"attack-{profile}-noise", "pick-seat", f"--profile {profile} --seconds 20 --noise", 4)
        for profile in TARGETS_US
    ),
    *(
        twins(f"power-{attack}-{defence}", attack, f"--seconds 10 {options}", 5)
        for attack in POWER_OVER_ROUTERS
        for defence, (_, options) in DEFENCES.items()
    ),
    *(
        job
        for attack in POWER_OVER_ROUTERS
        for job in runs(
            f"power-{attack}-posts", f"--attack {attack} --posts 60 --rate 200 --no-stalls --no-noise", 6, 500
        )
    ),
]


def against(attack: str) -> Row:
    cells: list[str | Cell] = [f"`{attack}`"]
    for profile, (gain_us, harm_us) in TARGETS_US.items():
        job = f"attack-{profile}-{attack}"
        cells += [micros(job, GAIN, gain_us), micros(job, worst("harm_us"), harm_us)]
    return cells


def noise() -> Row:
    fields = [worst("noise_us"), worst("harm_noise_us")]
    return ["Noise", *(micros(f"attack-{it}-noise", field) for it in TARGETS_US for field in fields)]


CATALOGUE = Table(
    "Gain and harm from lying",
    "attack-*",
    "In microseconds, with 500 nodes, nothing vouched for, 200 orders/s for 20 s, three seeds and no stalls. "
    "Gain is the best-off colluder's or the coalition's, whichever is more. The targets are 50 and 250 on "
    "`clean`, and 250 and 1,000 elsewhere.",
    ["Attack", *(heading for profile in TARGETS_US for heading in (f"`{profile}` gain", "harm"))],
    [*map(against, THREAT_MODEL), noise()],
)


def defences(attack: str) -> list[Row]:
    rows: list[Row] = []
    for defence, (label, _) in DEFENCES.items():
        fields = [GAIN, worst("lead_us"), worst("harm_us")]
        rows.append([f"`{attack}`", label, *(micros(f"power-{attack}-{defence}", it) for it in fields)])
    fields = ["posts.gain_us.best_colluder", "posts.best_seat_us", "posts.harm_us"]
    by_posts = (fairness(f"power-{attack}-posts-*", it, unit=whole) for it in fields)
    return [*rows, [f"`{attack}`", "60 posts", *by_posts]]


POWER = Table(
    "A member with power over routers",
    "power-*",
    "In microseconds, the worst of three seeds, with 500 `clean` nodes and lies of up to 100 ms.",
    ["Attack", "Defence", "Gain", "Lead", "Harm"],
    [row for attack in POWER_OVER_ROUTERS for row in defences(attack)],
)
