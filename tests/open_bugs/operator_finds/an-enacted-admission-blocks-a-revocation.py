#!/usr/bin/env python3
"""Bug 188.5: the proposer's copy of an enacted admission must not stand in the way of a revocation.

A revocation overtakes an admission, which the other signers then finish in their own copy. The proposer later
revokes another key. With CONTROL=1, nothing overtakes the admission.

Not in CI: it has not had its 20 runs.
"""

import shutil

from rig import CONTROL, ec, end, found, need


def vouch(verb, file, signers=3):
    for n in range(signers):
        ec("venue", verb, file, "--key", f"s{n}.key", "--accept-late", "--provider-asked")


def enact(file, signers=3):
    vouch("sign", file, signers), ec("venue", "submit", file)


found(4)
keys = [ec("keygen", f"s{n}.key") for n in range(4)]
ec("venue", "signers", "--threshold", 3, *keys, "--pinned-only", "false")
ec("venue", "founding"), enact("proposal.toml", 4)
ec("venue", "add", "n5", "127.0.1.5:7400", ec("keygen", "5.key"))
shutil.copy("proposal.toml", "theirs.toml"), vouch("approve", "theirs.toml")
if not CONTROL:
    ec("venue", "revoke", "n2", ec("keygen", "new2.key")), enact("revocation.toml")
enact("theirs.toml"), need("n5" in ec("venue", "list"), "the admission")
said = ec("venue", "revoke", "n3", ec("keygen", "new3.key"), unless="was never enacted")
end(not said, said or "`revoke` fails, and says that the admission was never enacted")
