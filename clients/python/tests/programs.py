"""A client that runs beside a test, takes lines, and tells JSON."""

import json
import os
import queue
import signal
import subprocess
import tempfile
import threading
import time
from contextlib import suppress

from venue import PATIENCE_S

# The limit where a case requires that a client does not wait.
PROMPT_S = 15


class Failed(Exception):
    """The client has ended, with this complaint."""


class Told:
    def __init__(self):
        self.told, self.lines = [], queue.SimpleQueue()

    def until(self, is_last, patience_s=PATIENCE_S):
        """What it tells from here on, up to and with the first that passes."""
        first, deadline = len(self.told), time.monotonic() + patience_s
        while len(self.told) == first or not is_last(self.told[-1]):
            try:
                line = self.lines.get(timeout=max(deadline - time.monotonic(), 0))
            except queue.Empty:
                raise TimeoutError(f"its last words were {self.told[-3:]}") from None
            if isinstance(line, Failed):
                self.lines.put(line)
                raise line
            self.told.append(json.loads(line))
        return self.told[first:]

    def next(self, kind, patience_s=PATIENCE_S, **fields):
        return self.until(lambda it: it["type"] == kind and fields.items() <= it.items(), patience_s)[-1]

    def outcomes(self, count):
        return [self.until(bool)[0] for _ in range(count)]

    def complaint(self, patience_s=PATIENCE_S):
        try:
            self.until(lambda _: False, patience_s)
        except Failed as failure:
            return str(failure)


class Program(Told):
    def __init__(self, command, *, ends_by_signal=False, **variables):
        super().__init__()
        self.ends_by_signal, self.errors = ends_by_signal, tempfile.TemporaryFile("w+")  # noqa: SIM115
        # A test's faults of the clock are for its nodes.
        environment = os.environ | {"LD_PRELOAD": ""} | variables
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": self.errors}
        self.process = subprocess.Popen(list(map(str, command)), text=True, env=environment, **pipes)
        self.input = queue.SimpleQueue()
        for work in self._read, self._write:
            threading.Thread(target=work, daemon=True).start()

    def _read(self):
        with self.process.stdout, self.errors:
            for line in self.process.stdout:
                self.lines.put(line)
            self.process.wait(), self.errors.seek(0)
            self.lines.put(Failed(self.errors.read()))

    def _write(self):
        with suppress(OSError), self.process.stdin as pipe:
            for text in iter(self.input.get, None):
                print(text, end="", file=pipe, flush=True)

    def send(self, *texts):
        self.input.put("".join(f"{it}\n" for it in texts))

    def finish(self):
        """Has it close its client. It must then exit by itself."""
        self.process.send_signal(signal.SIGTERM) if self.ends_by_signal else self.input.put(None)
        self.process.wait(PATIENCE_S)

    def kill(self):
        self.process.kill(), self.process.wait(), self.input.put(None)
