#!/usr/bin/env python3
"""Bug 193.2: a removal that too few signers want must not hold up a revocation.

Two of four signers sign a removal, and the other two decline. All four then try to sign a revocation. With
CONTROL=1 the disputed change is a `reseed`.

Not in CI: it has not had its 20 runs.
"""

import time

from rig import CONTROL, confirm, ec, end, need, ready, say, start
from signers import found_with_signers, revoke, sign

ALL = range(1, 6)
found_with_signers(5)
start(*ALL, EVENCAST_FOUND="1"), need(ready(*ALL, limit=90) and confirm(5), "a first order")
ec("venue", *(["reseed"] if CONTROL else ["remove", "n4"])), sign(signers=(1, 2))
is_revoked, said = revoke("n5", signers=(1, 2, 3, 4))
say("the revocation:", said), time.sleep(5)
is_revoked or say("the stolen key's order is confirmed as", confirm(5, limit=20))
end(not is_revoked, "the signers must be able to revoke the key")
