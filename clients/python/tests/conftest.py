import struct
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from venue import SHIM, Venue


@pytest.fixture
def venue() -> Iterator[Venue]:
    with Venue(4) as running:
        yield running


@pytest.fixture
def step(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Callable[[int], None]:
    """Sets the clock of the nodes that the test starts, so many ms ahead."""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "shim.so", SHIM], check=True)
    (fault := tmp_path / "fault").write_bytes(bytes(16))
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "shim.so"))
    monkeypatch.setenv("FAULT_FILE", str(fault))

    def step(ms: int) -> None:
        with fault.open("r+b") as file:
            file.write(struct.pack("<q", ms * 10**6))

    return step
