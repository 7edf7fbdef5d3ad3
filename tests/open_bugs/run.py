"""Runs the scripts of the open bugs, each of which is expected to fail.

    python3 tests/open_bugs/run.py target/debug/evencast [--all] [SCRIPT...]

It fails if a set-up does. A script whose docstring has a line "Not in CI:" runs only with --all.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
LIMIT_S = 600
VERDICTS = {1: "fails as expected", 0: "PASSED this time"}


def run(script: Path, binary: Path) -> bool:
    bug = re.search(r"Bug (\d+\.\d+)", script.read_text())
    env = os.environ | {"PYTHONPATH": str(HERE.parents[1] / "clients/python/src")}
    with subprocess.Popen(
        [sys.executable, "-B", script, binary],
        env=env,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        start_new_session=True,
    ) as child:
        try:
            printed = child.communicate(timeout=LIMIT_S)[0]
        except subprocess.TimeoutExpired:
            os.killpg(child.pid, signal.SIGKILL)
            printed = child.communicate()[0]
    # Python exits with 1 for an exception too, which is a fault of the script and not the bug.
    has_crashed = "Traceback (most recent call last)" in "".join(printed.splitlines()[-30:])
    verdict = VERDICTS.get(child.returncode) if bug and not has_crashed else None
    name = f"{script.parent.name}/{script.name}"
    if bug and verdict:
        print(f"open bug {bug[1]}, {name}: {verdict}", flush=True)
    else:
        print(f"{printed}FAILED set-up: {name} ended with {child.returncode}", flush=True)
    return verdict is not None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("scripts", type=Path, nargs="*")
    parser.add_argument("--all", action="store_true")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3))
    args = parser.parse_intermixed_args()
    found = [it for it in sorted(HERE.glob("*/*.py")) if os.access(it, os.X_OK)]
    scripts = args.scripts or [it for it in found if args.all or "\nNot in CI:" not in it.read_text()]
    with ThreadPoolExecutor(args.jobs) as pool:
        sound = list(pool.map(lambda it: run(it.resolve(), args.binary.resolve()), scripts))
    return int(not all(sound))


if __name__ == "__main__":
    sys.exit(main())
