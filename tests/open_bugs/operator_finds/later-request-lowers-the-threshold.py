#!/usr/bin/env python3
"""Bug 9.13: a late founder's request lowers the threshold that the founding asked for.

Four signers are proposed with `--threshold 4`. A fifth firm's request is then added to the same
proposal. CONTROL=1 has that firm be no signer.
"""

import re

from rig import CONTROL, end, sh

for n in range(1, 6):
    signer = "" if CONTROL and n == 5 else "--signer"
    sh(f"mkdir n{n} && cd n{n} && $E join trial firm{n} --address 192.0.2.{n} {signer}")
    sh(f"""echo 'subnet = "192.0.2.0/24"' >> n{n}/firm{n}.request""")
sh("$E venue propose requests --no-probes --threshold 4 n[1-4]/*.request")
added = sh("$E venue propose requests --no-probes n5/*.request", check=False)
if added.returncode:
    end(True, "refused: " + added.stdout)
threshold = int(re.findall(r"makes the signers any (\d+) of", added.stdout)[-1])
end(threshold >= 4, f"a later change needs {threshold} signers")
