"""Times a new book's start on an old, busy archive. The archive is real, and its blocks are made up.

cargo build --profile dist --workspace --bin evencast --example old_tape
python examples/book/late_start.py target/dist/evencast --minutes 60
"""

import argparse
import hashlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import evencast

from book import ENGINE, Book

BLOCKS_PER_S = 20


def write_archive(binary: Path, seconds: int, rate: int, age_s: int) -> None:
    def run(words: str) -> str:
        return subprocess.check_output([binary, *words.split()], text=True)

    run("venue new old")
    run(f"venue add clerk 127.0.0.1:7400 {run('keygen clerk.key')}")
    run("venue found")
    state = Book(next_block=(seconds - age_s) * BLOCKS_PER_S).to_bytes()
    sha256 = hashlib.sha256(state).hexdigest()
    Path("archive/snapshots").mkdir(parents=True)
    Path(f"archive/snapshots/{sha256}.{ENGINE}").write_bytes(state)
    words = f"venue.toml clerk.key archive/blocks {seconds} {rate} {age_s} {sha256}"
    subprocess.run([binary.parent / "examples/old_tape", *words.split()], check=True)
    Path("archive.toml").write_text(
        'version = 1\nvenue_file = "venue.toml"\ndata_dir = "archive"\n'
        '[[source]]\napi = "unix:gone.sock"\n[api]\nlisten = ["unix:archive.sock"]\n'
    )


def drop_from_cache() -> None:
    for path in Path("archive/blocks").iterdir():
        with path.open() as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def time_book(book: Path, api: str, blocks: int, age_s: int) -> None:
    Path("book.json").unlink(missing_ok=True)
    drop_from_cache()
    began, command = (
        time.monotonic(),
        [sys.executable, str(book), "book.json", "--api", api, "--archive", api],
    )
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        assert json.loads(process.stdout.readline())["block"] == blocks - age_s * BLOCKS_PER_S
        restore_s = time.monotonic() - began
        next(it for it in process.stdout if it.startswith(b'{"block": %d,' % (blocks - 1)))
        replay_s = time.monotonic() - began - restore_s
        process.kill()
    # A running venue would have made more blocks meanwhile.
    gain = age_s / replay_s - 1
    live = f"after {restore_s + (age_s + restore_s) / gain:.0f} s" if gain > 0 else "never"
    print(
        f"restored in {restore_s:.1f} s, replayed {age_s} s in {replay_s:.1f} s, so live {live}", flush=True
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary", type=Path)
    parser.add_argument("--minutes", type=int, default=60, help="of the tape, which takes 45 MB for each")
    parser.add_argument("--rate", type=int, default=20_000, help="orders a second, in steps of 2,000")
    parser.add_argument("--age", type=int, default=30, help="of the last snapshot, in seconds")
    parser.add_argument("--book", type=Path, action="append", help="an engine to time, in place of book.py")
    options = parser.parse_args()
    binary, seconds = options.binary.resolve(), 60 * options.minutes
    books = [it.resolve() for it in options.book or [Path(__file__).with_name("book.py")] * 3]
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        write_archive(binary, seconds, options.rate, options.age)
        api, began = "unix:archive.sock", time.monotonic()
        with subprocess.Popen([binary, "archive", "--config", "archive.toml"]) as archive:
            try:
                while not Path("archive.sock").exists() and archive.poll() is None:
                    time.sleep(0.01)
                print(f"the archive opened in {time.monotonic() - began:.1f} s", flush=True)
                for book in books:
                    time_book(book, api, seconds * BLOCKS_PER_S, options.age)
                began = time.monotonic()
                assert evencast.Snapshot.restore("unattested", api) is None
                print(f"finding that no snapshot is attested took {time.monotonic() - began:.1f} s")
            finally:
                archive.terminate()


if __name__ == "__main__":
    main()
