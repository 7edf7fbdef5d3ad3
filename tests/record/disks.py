"""What faults.py does to the files of a node that is down."""

import os
import shutil
import struct
import time
from pathlib import Path

UNDO = struct.Struct("4q")  # as `keep_undo` in shim.c writes it
WRITTEN_BACK_S = 30  # the kernel writes older pages out by itself


def unsynced_writes(path):
    """For each write, oldest first: its offset, the file's size before it, and the bytes that it replaced."""
    data, at = path.read_bytes(), 0
    while at + UNDO.size <= len(data):
        second, offset, size, count = UNDO.unpack_from(data, at)
        at += UNDO.size + count
        if at <= len(data) and second > time.monotonic() - WRITTEN_BACK_S:
            yield offset, size, data[at - count : at]


def drop_unsynced(n, rng):
    """Each file loses its unsynced writes, or the later ones, and may keep its length. Returns how many."""
    files, dropped = {str(it.stat().st_ino): it for it in Path(f"data{n}").rglob("*")}, 0
    for undo in Path(f"host{n}.unsynced").iterdir():
        if undo.name in files and (writes := list(unsynced_writes(undo))):
            lost, keeps_length = writes[rng.choice((0, 0, rng.randrange(len(writes)))) :], rng.random() < 0.3
            with files[undo.name].open("r+b", 0) as file:
                length = file.seek(0, os.SEEK_END)
                for offset, size, old in reversed(lost):
                    file.seek(offset), file.write(old), file.truncate(size)
                keeps_length and file.truncate(length)
            dropped += len(lost)
        undo.unlink()
    return dropped


def spoil_tape(n, rng):
    """Damages the newest file or a note of the clerk, of the tape, or of both. Returns what it did."""
    done = []
    for name in rng.choice((["clerk"], ["tape"], ["clerk", "tape"])):
        folder, how = Path(f"data{n}", name), rng.choice(("flip", "zeros", "cut", "delete", "old"))
        files = sorted(it for it in folder.rglob("*") if it.is_file() and it.stat().st_size)
        if not files:
            continue
        segments = [it for it in files if it.suffix in (".tape", ".log")]
        others = [it for it in files if it not in segments]
        victim = rng.choice(rng.choice([it for it in (segments[-1:], segments[-1:], others) if it]))
        if how in ("delete", "old"):
            shutil.rmtree(folder)
            how == "old" and (old := Path(f"backup{n}", name)).exists() and shutil.copytree(old, folder)
        else:
            with victim.open("r+b", 0) as file:
                size = file.seek(0, os.SEEK_END)
                at = file.seek(size - rng.randint(1, min(size, rng.choice((300, 30_000, size)))))
                if how == "cut":
                    file.truncate()
                elif how == "zeros":
                    file.write(bytes(min(4096, size - at)))
                else:
                    os.pwrite(file.fileno(), bytes([file.read(1)[0] ^ 1]), at)
        done.append([name, how])
    return done
