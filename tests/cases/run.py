#!/usr/bin/env python3
"""Runs the cases here, each in namespaces of its own. README.md says how."""

import argparse
import importlib
import os
import re
import subprocess
import sys
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

VERDICTS = {0: "ok", 1: "BUG"}


def play(module, case):
    rig = importlib.import_module("rig")
    try:
        getattr(importlib.import_module(module), f"case_{case}")()
    except AssertionError:
        rig.end(True, traceback.format_exc())
    rig.end(False, case)


def passes(binary, name):
    command = ["timeout", "-s", "KILL", "600", sys.executable, "-B", __file__, binary]
    done = subprocess.run(command, env={**os.environ, "CASE": name}, capture_output=True, text=True)
    detail = f"\n{done.stdout}{done.stderr}" if done.returncode else ""
    print(VERDICTS.get(done.returncode, "SET-UP FAILED"), name + detail, flush=True)
    return done.returncode == 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("pattern", nargs="?", default="", help="a regular expression for the cases' names")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    names = [
        f"{file.stem}.{case}"
        for file in sorted(Path(__file__).parent.glob("*.py"))
        for case in re.findall(r"^def case_(\w+)", file.read_text(), re.MULTILINE)
    ]
    names = [it for it in names if re.search(options.pattern, it)] or sys.exit("no case has such a name")
    with ThreadPoolExecutor(options.jobs) as pool:
        outcomes = list(pool.map(lambda it: passes(options.binary, it), names))
    sys.exit(not all(outcomes))


play(*os.environ["CASE"].split(".")) if "CASE" in os.environ else main()
