#!/usr/bin/env python3
"""Bug 9.14: one proposal can expel a key and bring it back, and `review` does not say so.

A barred member, even a thief's victim, must be removed and admitted again. It runs `join`, which keeps
its key. The signers put both changes in one proposal. CONTROL=1 makes two rosters of them.
"""

from rig import CONTROL, end, found, sh

found(4)
key = sh("cd n4 && $E pubkey").stdout
sh("cd n4 && $E join trial phoenix --address 127.0.0.1 --port 7404")
sh("$E venue propose remove n4")
if CONTROL:
    sh("$E venue sign && $E venue submit")
proposed = sh("$E venue propose requests --no-probes n4/phoenix.request", check=False)
review = sh("$E venue review --no-probes", check=False)
is_caught = proposed.returncode or review.returncode or key not in review.stdout
end(is_caught, f"review exits with {review.returncode}:\n" + "\n".join(review.stdout.splitlines()[:3]))
