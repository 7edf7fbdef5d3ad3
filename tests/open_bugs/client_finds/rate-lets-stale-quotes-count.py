#!/usr/bin/env python3
"""Bug 81.14: under `publish --rate`, a pipe's quotes count long after their expiry and their timeout.

A program writes 30 quotes at once into `publish --rate 5 --expires-in 1 --timeout 2`. Each line's time begins
only when its turn comes, so the last counts 6 s after it was written. CONTROL=1 leaves out `--rate`.
"""

from traders import api, command, rig, taped, venue

venue()
rate = [] if rig.CONTROL else ["--rate=5"]
command("publish", "--api", api(1), "--expires-in=1", "--timeout=2", *rate, input="quote\n" * 30)
times_ns = [it.time_ns for it in taped(2) if it.data == b"quote" and not it.void]
rig.need(times_ns, "a quote counts")
age_s = (times_ns[-1] - times_ns[0]) / 1e9
rig.end(age_s > 3, f"{len(times_ns)} quotes count, the last {age_s:.1f} s after the first")
