"""The files of one engine in a folder of snapshots, which its replicas may share.

Beside a snapshot `SHA256.ENGINE` lies an empty **label** for each block after which it was kept,
`SHA256.ENGINE@BLOCK`. A `+` after that spares it until a later one is attested. A snapshot goes with its last
label. The Rust library's `snapshot/folder.rs` has the same rules.
"""

import os
import re
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

# So many of the newest stay, whoever attests them.
_KEPT = 8
# A draft of this age was left by a crash.
_DEAD_DRAFT_S = 3600


class Label(NamedTuple):
    block: int
    sha256: str
    is_spared: bool = False


class Folder:
    def __init__(self, path: str | os.PathLike[str], engine: str, newest_block: int) -> None:
        """Snapshots that release 0.5.0 kept have no label. Any may be attested, so they are spared."""
        self._path, self._engine, self._labels = Path(path), engine, set[Label]()
        snapshots, own = set[str](), re.compile(rf"([0-9a-f]{{64}})\.{re.escape(engine)}(?:@(\d+)(\+?))?")
        for file in self._path.iterdir():
            if not (it := own.fullmatch(file.name)):
                with suppress(FileNotFoundError):
                    if file.match(f"{engine}.*.draft") and file.stat().st_mtime < time.time() - _DEAD_DRAFT_S:
                        file.unlink()
            elif it[2]:
                self._labels.add(Label(int(it[2]), it[1], bool(it[3])))
            else:
                snapshots.add(it[1])
        for sha256 in snapshots - {it.sha256 for it in self._labels}:
            self.label(Label(max(newest_block - 1, 0), sha256, is_spared=True))

    def add(self, label: Label, data: bytes) -> None:
        draft = self._path / f"{self._engine}.{os.urandom(8).hex()}.draft"
        try:
            with draft.open("wb") as file:
                file.write(data)
                file.flush()
                os.fsync(file.fileno())
            self.label(label)
            draft.replace(self._file(label.sha256))
        finally:
            draft.unlink(missing_ok=True)

    def _file(self, sha256: str) -> Path:
        return self._path / f"{sha256}.{self._engine}"

    def _path_of(self, label: Label) -> Path:
        return Path(f"{self._file(label.sha256)}@{label.block}{'+' * label.is_spared}")

    def label(self, label: Label) -> None:
        self._labels.add(label)
        self._path_of(label).touch()

    def has(self, sha256: str) -> bool:
        return self._file(sha256).exists()

    def old(self, last_block: int) -> list[Label]:
        """Those before the newest few up to that block, the oldest first."""
        return sorted(it for it in self._labels if it.block <= last_block)[:-_KEPT]

    def remove(self, labels: Iterable[Label]) -> None:
        for label in labels:
            self._labels.remove(label)
            if all(it.sha256 != label.sha256 for it in self._labels):
                self._file(label.sha256).unlink(missing_ok=True)
            self._path_of(label).unlink(missing_ok=True)
