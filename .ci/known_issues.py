#!/usr/bin/env python3
"""Holds the known issues to the journal's open bugs, and those to tests that are expected to fail.

tests/open_bugs/README.md describes the marks that it reads.
"""

import os
import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
ID = r"\d+\.\d+"
PAGE = "docs/known-issues.md"
OPEN, UNTESTED, LIMIT = " (open)", " (open, no test in CI)", " (a limit)"


def section(text: str, heading: str) -> str:
    _, found, rest = text.partition(f"\n## {heading}\n")
    if not found:
        sys.exit(f'FAILED: the section "{heading}" is missing')
    return rest.partition("\n## ")[0]


def cited(text: str, opening: str = r"\(", closing: str = r"\)") -> set[str]:
    lists = re.findall(rf"{opening}({ID}(?:, {ID})*){closing}", text)
    return {bug for bugs in lists for bug in bugs.split(", ")}


def expected_failures(kind: str) -> Iterator[str]:
    """The bugs that are named, as an "open bug" or a "limit", by a test that CI runs and expects to fail."""
    for top in ("src", "crates", "testbed", "tests"):
        for file in (ROOT / top).rglob("*.rs"):
            for attributes in re.findall(r"(?:^ *#\[.*\n)+", file.read_text(), re.MULTILINE):
                if "#[ignore" not in attributes:
                    yield from re.findall(rf'should_panic\(expected = "{kind} ({ID})', attributes)
    for file in (ROOT / "clients/python/tests").glob("test_*.py"):
        for arguments in re.findall(r"mark\.xfail\((.*?)\)\n", file.read_text(), re.DOTALL):
            if "strict=True" in arguments:
                yield from re.findall(rf"{kind} ({ID})", arguments)
    for file in (ROOT / "tests/open_bugs").glob("*/*.py"):
        if kind == "open bug" and os.access(file, os.X_OK) and "\nNot in CI:" not in file.read_text():
            yield from re.findall(rf"Bug ({ID})", file.read_text())[:1]


def faults() -> Iterator[str]:
    files = (ROOT / "journal/bugs").glob("*.md")
    titles = [(it.name.partition("-")[0], it.read_text().partition("\n")[0]) for it in files]
    tested, untested, limits = (
        {bug for bug, title in titles if title.endswith(it)} for it in (OPEN, UNTESTED, LIMIT)
    )
    journal, held, page = tested | untested, set(expected_failures("open bug")), (ROOT / PAGE).read_text()
    readme = cited(section((ROOT / "README.md").read_text(), "Known issues"), "<!-- ", " -->")
    unmarked = f'but no title in journal/bugs marks it "{OPEN.strip()}"'
    for bugs, fault in [
        (journal - cited(page), f"is open in the journal, but {PAGE} leaves it out"),
        (cited(page) - journal, f"is in {PAGE}, {unmarked}"),
        (journal - readme, "is open in the journal, but no comment in README.md's known issues names it"),
        (readme - journal, f"is in README.md, {unmarked}"),
        (tested - held, "is open, but CI runs no test of it that is expected to fail"),
        (untested & held, f'has a test in CI now, so its title must end in "{OPEN.strip()}"'),
        (held - journal, f"has a test that is expected to fail, {unmarked}"),
        (
            limits ^ set(expected_failures("limit")),
            f'needs both the mark "{LIMIT.strip()}" and a test that shows it',
        ),
    ]:
        yield from (f"FAILED bug {bug} {fault}" for bug in sorted(bugs))


if __name__ == "__main__":
    sys.exit("\n".join(faults()) or None)
