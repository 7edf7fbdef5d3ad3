#!/usr/bin/env python3
"""Runs the commands of docs/walk-through.md, and checks that they print what the page shows.

It takes the path of an `evencast` binary, and that of the directory which holds docs/ and examples/.
"""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

PATIENCE_S = 900


def pattern_of(shown: str) -> str:
    """Padding, times and counts of microseconds vary, and an ellipsis stands for anything."""
    parts = re.split(r"( +|…|\b0\.\d{3}(?= ms)|(?<=within )\d+|\b\d{16}\b)", shown.strip())
    varying = [".*" if it == "…" else " +" if it.isspace() else r"[\d.]+" for it in parts[1::2]]
    return "".join(re.escape(fixed) + it for fixed, it in zip(parts[::2], [*varying, ""], strict=True))


def main(binary: Path, root: Path) -> None:
    blocks = re.findall(r"```(sh|text)\n(.*?)```", (root / "docs/walk-through.md").read_text(), re.DOTALL)
    (_, opening), *steps = blocks
    with tempfile.NamedTemporaryFile("w") as script:
        # A failure before `&&` would not end the script.
        commands = (
            re.sub(r"^( *evencast .*) && ", r"\1\n", text, flags=re.M) if kind == "sh" else "echo; echo ===\n"
            for kind, text in steps
        )
        script.writelines(commands)
        script.flush()
        run = subprocess.run(
            ["timeout", "--signal=KILL", str(PATIENCE_S), *opening.split(), script.name],
            cwd=root,
            env={**os.environ, "PATH": f"{binary.parent}:{os.environ['PATH']}"},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )
    if run.returncode:
        sys.exit(f"{run.stdout}\n{run.stderr[-4000:]}\nthe walk-through ended with {run.returncode}")
    shown = [text for kind, text in steps if kind == "text"]
    faults = [
        f"{printed}\nthe page shows a line that is not above: {line}"
        for text, printed in zip(shown, run.stdout.split("\n===\n")[:-1], strict=True)
        for line in text.splitlines()
        if not re.search(pattern_of(line), printed)
    ]
    if faults:
        sys.exit("\n".join(faults))
    print(f"the walk-through ran, and printed what its {len(shown)} examples show")


if __name__ == "__main__":
    main(*(Path(argument).resolve() for argument in sys.argv[1:]))
