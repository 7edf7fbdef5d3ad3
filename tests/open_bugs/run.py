"""Runs the scripts of the open bugs, each of which is expected to fail.

    python3 tests/open_bugs/run.py target/debug/evencast [--all] [--runs N] [SCRIPT...]

It fails unless each bug shows, and each control passes. A script whose docstring has a line
"Not in CI:" runs only with --all.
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
BEHAVES, SHOWS = 0, 1


def run(script: Path, binary: Path, is_control: bool) -> tuple[int | None, str]:
    """Its exit code, or None if it crashed, and what it printed."""
    env = os.environ | {"PYTHONPATH": str(HERE.parents[1] / "clients/python/src")}
    env.pop("CONTROL", None)
    if is_control:
        env["CONTROL"] = "1"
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
    return None if has_crashed else child.returncode, printed


def check(script: Path, binary: Path) -> bool:
    text, name = script.read_text(), f"{script.parent.name}/{script.name}"
    bug = re.search(r"Bug (\d+\.\d+)", text)
    if not bug:
        print(f"FAILED {name}: it names no bug", flush=True)
        return False
    for is_control in [False, True] if "CONTROL" in text else [False]:
        code, printed = run(script, binary, is_control)
        if code == (BEHAVES if is_control else SHOWS):
            continue
        if code == BEHAVES:
            fault = "the bug no longer shows, so give its fix a test and delete the script"
        else:
            fault = f"its {'control' if is_control else 'set-up'} ended with {code}"
        print(f"{printed}FAILED open bug {bug[1]}, {name}: {fault}", flush=True)
        return False
    print(f"open bug {bug[1]}, {name}: fails as expected", flush=True)
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("scripts", type=Path, nargs="*")
    parser.add_argument("--all", action="store_true")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3))
    args = parser.parse_intermixed_args()
    found = [it for it in sorted(HERE.glob("*/*.py")) if os.access(it, os.X_OK)]
    scripts = args.scripts or [it for it in found if args.all or "\nNot in CI:" not in it.read_text()]
    with ThreadPoolExecutor(args.jobs) as pool:
        sound = list(pool.map(lambda it: check(it.resolve(), args.binary.resolve()), scripts * args.runs))
    return int(not all(sound))


if __name__ == "__main__":
    sys.exit(main())
