"""What the scripts in this folder share: a venue of four signers, of whom three must sign."""

import subprocess

from rig import BINARY, ec, found


def attempt(*words):
    """Whether the command succeeded, and what it said."""
    done = subprocess.run([BINARY, *map(str, words)], capture_output=True, text=True)
    return done.returncode == 0, (done.stdout + done.stderr).strip()


def signing(file, signer):
    return "venue", "sign", file, "--key", f"s{signer}.key", "--accept-late", "--provider-asked"


def sign(file="proposal.toml", signers=(1, 2, 3)):
    """Goes round the signers twice, so it also gathers any approvals."""
    for signer in (*signers, *signers):
        ec(*signing(file, signer))


def found_with_signers(size):
    found(size)
    keys = [ec("keygen", f"s{n}.key") for n in range(1, 5)]
    ec("venue", "signers", "--threshold", 3, *keys, "--pinned-only", "false")
    ec("venue", "founding"), sign(signers=(1, 2, 3, 4)), ec("venue", "submit")


def revoke(member, signers=(1, 2, 3)):
    """Whether a revocation could be signed and submitted, and the last thing that was said."""
    steps = [("venue", "revoke", member, ec("keygen", "new.key"), "--out", "urgent.toml")]
    steps += [signing("urgent.toml", it) for it in signers] + [("venue", "submit", "urgent.toml")]
    outcomes = [attempt(*it) for it in steps]
    return outcomes[-1][0], next((it[1] for it in outcomes if not it[0]), outcomes[-1][1])
