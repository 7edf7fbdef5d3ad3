#!/usr/bin/env python3
"""Runs the manual's `sh` blocks, and checks that they print what its `text` blocks show.

Commands that need a real host are in `bash` blocks, which are not run.
It takes the path of an `evencast` binary, and that of the directory which holds docs/ and examples/.
`--production` after them leaves out the page that needs the lab.
"""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

PATIENCE_S = 900
# The pages that a reader follows in one shell. The first command of each walk opens that shell.
WALKS = [["trial.md"], ["governing.md", "posts.md", "admitting.md"]]
# This one needs the lab, and runs in any shell.
LAB_WALK = ["first-venue.md"]


def pattern_of(shown: str) -> str:
    """Padding, times and counts of microseconds vary, and an ellipsis stands for anything."""
    parts = re.split(r"( +|…|\b0\.\d{3}(?= ms)|(?<=within )\d+|\b\d{16}\b)", shown.strip())
    varying = [".*" if it == "…" else " +" if it.isspace() else r"[\d.]+" for it in parts[1::2]]
    return "".join(re.escape(fixed) + it for fixed, it in zip(parts[::2], [*varying, ""], strict=True))


def walk(binary: Path, root: Path, pages: list[str], shell: str | None = None) -> None:
    manual = "".join((root / "docs" / page).read_text() for page in pages)
    steps = re.findall(r"```(sh|text)\n(.*?)```", manual, re.DOTALL)
    opening = shell or steps.pop(0)[1]
    with tempfile.NamedTemporaryFile("w") as script, tempfile.TemporaryDirectory() as scratch:
        # A failure before `&&` would not end the script.
        commands = (
            re.sub(r"^( *evencast .*) && ", r"\1\n", text, flags=re.M) if kind == "sh" else "echo; echo ===\n"
            for kind, text in steps
        )
        script.write("set -e\ntrap 'kill $(jobs -p) 2> /dev/null || true' EXIT\n")
        script.writelines(commands)
        script.flush()
        run = subprocess.run(
            ["timeout", "--signal=KILL", str(PATIENCE_S), *opening.split(), script.name],
            cwd=root,
            env={**os.environ, "PATH": f"{binary.parent}:{os.environ['PATH']}", "TMPDIR": scratch},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )
    if run.returncode:
        sys.exit(f"{run.stdout}\n{run.stderr[-4000:]}\nthe walk through {pages} ended with {run.returncode}")
    shown = [text for kind, text in steps if kind == "text"]
    faults = [
        f"{printed}\nthe page shows a line that is not above: {line}"
        for text, printed in zip(shown, run.stdout.split("\n===\n")[:-1], strict=True)
        for line in text.splitlines()
        if not re.search(pattern_of(line), printed)
    ]
    if faults:
        sys.exit("\n".join(faults))
    print(f"the walk through {pages} ran, and printed what its {len(shown)} examples show")


def main(binary: Path, root: Path, has_lab: bool) -> None:
    if has_lab:
        walk(binary, root, LAB_WALK, "bash")
    for pages in WALKS:
        walk(binary, root, pages)


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve(), sys.argv[3:] != ["--production"])
