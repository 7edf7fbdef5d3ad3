"""Rosters at their limit of size, and nodes that hold different ones."""

import bisect
import shutil
from pathlib import Path

from rig import admit, ec, need, ready, start, status, stop, until
from stage import draw_up

END = "# end of venue file\n"


def succeeds(*words):
    return ec("venue", *words, unless="") is not None


def sign(signers):
    """Whether each of them could sign, and the roster was then submitted."""
    signed = (succeeds("sign", "--key", f"{it}.key", "--provider-asked", "--accept-late") for it in signers)
    return all(signed) and succeeds("submit")


def case_full_proposal_cannot_be_signed():
    ec("venue", "new", "case"), admit(1)
    # From 33 members on, a review objects to a founder that has no subnet.
    ec("venue", "vouch", "127.0.1.0/24", "--last-link-us", 0)
    ec(
        "venue",
        "signers",
        "--threshold",
        4,
        "--pinned-only",
        "false",
        *[ec("keygen", f"{it}.key") for it in "abcde"],
    )
    founder = Path("venue.toml").read_text().replace(END, "")
    ec("venue", "propose", "founding"), need(sign("abcde"), "a founding")
    tables = [
        f'[[member]]\nid = {n + 2}\nname = "member-{n}"\nkeys = ["{ec("keygen", f"k{n}")}"]\n'
        f'address = "10.{n // 256}.{n % 256}.7:7400"\n'
        f'[[prefix]]\nprefix = "10.{n // 256}.{n % 256}.0/24"\npinned = true\n'
        for n in range(20_000)
    ]

    def is_refused(count):
        Path("new.toml").write_text(founder + "".join(tables[:count]) + END)
        Path("proposal.toml").unlink(missing_ok=True)
        return not (succeeds("propose", "from", "new.toml") and succeeds("review", "--no-probes"))

    too_many = bisect.bisect_left(range(len(tables) + 1), True, lo=1, key=is_refused)
    need(400 < too_many <= len(tables) and not is_refused(too_many - 1), f"a limit, and not {too_many}")
    assert sign("abcdabc")


def case_other_roster_counts_as_agreed():
    """Node 1 is given no new file. It must get the roster from its peers, or say that its own differs."""
    draw_up(4), shutil.copy("venue.toml", "own.toml")
    Path("1.toml").write_text(Path("1.toml").read_text().replace("venue.toml", "own.toml"))
    start(1, 2, 3, 4), need(ready(1, 2, 3, 4), "a cold start"), stop(4)
    first = status(2)["roster_number"]
    ec("venue", "move", "n4", "127.0.1.44:7400"), start(4)
    need(until(lambda: status(2)["roster_number"] > first, 10), "a new roster")
    assert until(lambda: status(1)["roster_number"] > first or not status(1)["health"]["roster_agreed"], 15)
