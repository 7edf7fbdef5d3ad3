"""The JavaScript library's rules, with no node and no real clock. `scripted_node.mjs` has the cases."""

import re
import subprocess
from pathlib import Path

import pytest
from venue import PATIENCE_S

SCRIPT = Path(__file__).with_name("scripted_node.mjs")


@pytest.mark.parametrize("case", re.findall(r"^  async (\w+_\w+)\(\)", SCRIPT.read_text(), re.M))
def test_it(case):
    subprocess.run(["node", SCRIPT, case], check=True, timeout=PATIENCE_S)
