#!/usr/bin/env python3
"""Bug 193.1: a roster that is signed, and that `submit` refuses, must not hold up a revocation.

The venue switches to wire 5 at a far block. The signers, who have no node beside them, approve and sign a
share. A key is then stolen. They try to finish the share first, as the manual says, and then to revoke the
key. With CONTROL=1 they have signed a `reseed` in place of the share.

Not in CI: it has not had its 20 runs.
"""

import time

from rig import CONTROL, confirm, ec, end, need, ready, say, start
from signers import attempt, found_with_signers, revoke, sign

ALL = range(1, 6)
found_with_signers(5)
start(*ALL, EVENCAST_FOUND="1"), need(ready(*ALL, limit=90) and confirm(5), "a first order")
for switch in ([4], [5, "--at-block", 9_000_000]):
    ec("venue", "wire", *switch), sign(), ec("venue", "submit", "--config", "1.toml"), time.sleep(3)
ec("venue", *(["reseed"] if CONTROL else ["share", "n1", 2])), sign()
say("finishing it first:", attempt("venue", "submit", "--config", "1.toml"))
is_revoked, said = revoke("n5", signers=(1, 2, 3, 4))
say("the revocation:", said), time.sleep(5)
is_revoked or say("the stolen key's order is confirmed as", confirm(5, limit=20))
end(not is_revoked, "the signers must be able to revoke the key")
