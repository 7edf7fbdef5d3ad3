"""Gain and harm under each attack, and under those that need power over routers."""

from .job import Job, Json
from .simulated import SEEDS, WARM_UP_S, all_fair, fairness, runs
from .table import Cell, Field, Row, Table, whole

THREAT_MODEL = [
    *("slow-replies", "creep", "slow-neighbours", "phantom-hops", "borrowed-hops", "routed-block"),
    *("one-block-town", "second-site", "mid-gateway", "ttl-first", "pick-port", "pick-seat"),
    *("silence-router", "silence-town", "false-icmp", "flood-router", "queue-at-sender", "hide-shortening"),
    *("two-faced-path", "false-hints", "rush-panel", "crowd-victim", "false-alarms", "far-address"),
    *("early-repair", "withhold", "crowd-city", "equivocate", "stuff", "skip-hold", "all"),
]
POWER_OVER_ROUTERS = ["own-router", "jam-router", "mute-router"]

TARGETS_US = {"clean": (50, 250), "internet": (250, 1000), "routed": (250, 1000)}
"""Gain and harm."""

DEFENCES = {
    "default": ("None", ""),
    "pinned": ("`pinned_only`", "--vouch all --pin-subnets"),
    "listed": ("And landmarks", "--vouch all --pin-subnets --landmarks"),
}
ANY = float("inf")
MINUTES = {"clean": 2, "internet": 5, "routed": 13}


def minutes(profile: str, attack: str) -> float:
    """Under floods a venue takes the whole of its warm-up."""
    return MINUTES[profile] + 8 * (attack in ("one-block-town", "silence-router", "silence-town", "all"))


def twins(name: str, attack: str, options: str, minutes: float) -> list[Job]:
    threads = 2 if minutes > 20 else 1
    command = f"evencast sim attacks --estimator anchor --nodes 500 --warm-up-limit {WARM_UP_S} --seconds 10"
    command += f" --attack {attack} {options} --jobs 2 --threads {threads} --out $out"
    return [
        Job(f"{name}-{it}", f"{command} --seed {it}", 2 * threads, min(minutes, 16), "attacks.json")
        for it in SEEDS
    ]


def score(table: Json) -> Json:
    only: Json = table["rows"][0]["scores"][0]
    return only


def worst(*fields: str) -> Field:
    def figure(table: Json) -> float | None:
        figures = [score(table)[field] for field in fields]
        return None if None in figures else float(max(figures))

    return figure


def took_nothing(table: Json) -> str | None:
    return "no start" if score(table)["orders"] == 0 else None


def refused_few(table: Json) -> bool:
    return bool(score(table)["refused"] * 1000 < score(table)["orders"])


def micros(name: str, field: Field, most: float = ANY) -> Cell:
    return Cell(f"{name}-?", field, whole, most, void=took_nothing, counts=refused_few)


GAIN = worst("gain_us", "coalition_us")
QUIET = "--rate 200 --no-stalls --no-noise"

JOBS = [
    job
    for jobs in [
        *(
            twins(f"attack-{profile}-{attack}", attack, f"--profile {profile}", minutes(profile, attack))
            for profile in TARGETS_US
            for attack in THREAT_MODEL
        ),
        *(
            twins(
                f"attack-{profile}-noise", "pick-seat", f"--profile {profile} --noise", 2 * MINUTES[profile]
            )
            for profile in TARGETS_US
        ),
        *(
            twins(f"power-{attack}-{defence}", attack, options, 8)
            for attack in POWER_OVER_ROUTERS
            for defence, (_, options) in DEFENCES.items()
        ),
        twins("power-own-router-calm", "own-router:form=0", "", 3),
        *(
            runs(f"power-{attack}-posts", f"--attack {attack} --posts 60 {QUIET}", 10, 500)
            for attack in POWER_OVER_ROUTERS
        ),
        *(
            runs(f"power-{attack}-suggested", f"--attack {attack} --follow-suggest {QUIET}", 15, 500)
            for attack in ("own-router", "all")
        ),
    ]
    for job in jobs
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
    "In microseconds, with 500 nodes, nothing vouched for, 200 orders/s for 10 s and no stalls. "
    "Gain is the best-off colluder's or the coalition's. Targets: 50 and 250 on "
    "`clean`, and 250 and 1,000 elsewhere.",
    ["Attack", *(heading for profile in TARGETS_US for heading in (f"`{profile}` gain", "harm"))],
    [*map(against, THREAT_MODEL), noise()],
)


def by_report(attack: str, label: str, defence: str, fields: list[str]) -> Row:
    jobs = f"power-{attack}-{defence}-?"
    start = all_fair(jobs)
    return [f"`{attack}`", label, *(fairness(jobs, it, unit=whole) for it in fields), start]


def suggested(attack: str) -> Row:
    fields = ["gain_us.best_colluder", "bias_us.best_colluder", "harm_us"]
    return by_report(attack, "`venue suggest`", "suggested", fields)


def by_twins(attack: str, label: str, defence: str) -> Row:
    name = f"power-{attack}-{defence}"
    most_gain = 100 if (attack, defence) == ("mute-router", "default") else ANY
    most_lead = 400 if attack != "jam-router" and defence == "listed" else ANY
    figures = [(GAIN, most_gain), (worst("lead_us"), most_lead), (worst("harm_us"), ANY)]
    start = all_fair(f"{name}-?", field=worst("all_fair_s"))
    return [f"`{attack}`", label, *(micros(name, *it) for it in figures), start]


def defences(attack: str) -> list[Row]:
    rows = [by_twins(attack, label, defence) for defence, (label, _) in DEFENCES.items()]
    fields = ["posts.gain_us.best_colluder", "posts.best_seat_us", "posts.harm_us"]
    return [*rows, by_report(attack, "60 posts", "posts", fields)]


POWER = Table(
    "A member with power over routers",
    "power-*",
    "In microseconds, the worst of three seeds unless [1] says one, "
    "with 500 `clean` nodes and up to 100 ms of round trip faked.",
    ["Attack", "Defence", "Gain", "Lead", "Harm", "All fair after"],
    [
        by_twins("own-router", "None, and no floods", "calm"),
        *(row for attack in POWER_OVER_ROUTERS for row in defences(attack)),
        suggested("own-router"),
        suggested("all"),
    ],
)
