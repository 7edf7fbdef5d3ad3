#!/usr/bin/env python3
"""Bug 21.8: `propose requests *.request` takes up an enacted request again, and undoes later rosters.

Member 2 is admitted, and the signers later move it and shorten its last link. A third firm's request is
then put in the same folder. `propose` or `review` must object, or the old request must change nothing.
CONTROL=1 deletes the old requests first.

Not in CI: its set-up has not had 20 runs.
"""

from rig import CONTROL, end, sh

PROPOSE = "$E venue propose requests --no-probes *.request"
ENACT = "$E venue sign --provider-asked --key n1/signer.key && $E venue submit && rm proposal.toml"
for n in (1, 2, 3):
    sh(f"mkdir n{n} && cd n{n} && $E join trial n{n} --address 10.0.{n}.2" + " --signer" * (n == 1))
    with open(f"n{n}/n{n}.request", "a") as request:
        request.write(f'subnet = "10.0.{n}.0/24"\ngateway = "10.0.{n}.1"\nlast_link_us = 2400\n')
        request.write("answered = 2026-12-01\n")
sh(f"cp n[12]/*.request . && {PROPOSE} && {ENACT}")
sh("$E venue propose move n2 10.0.2.9:7400 && $E venue propose vouch 10.0.2.0/24 --last-link-us 100")
sh(ENACT + " && rm *.request" * CONTROL)
done = sh(f"cp n3/*.request . && {PROPOSE} > /dev/null && $E venue review --no-probes", check=False)
undone = [it.strip() for it in done.stdout.splitlines() if it.startswith(("  moves", "  lists 10.0.2."))]
end(done.returncode != 0 or not undone, f"both commands exit with {done.returncode}, and propose {undone}")
