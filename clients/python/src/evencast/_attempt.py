"""One try at a connection, on a thread of its own, since a node that hangs would hold up the caller."""

import os
import threading
from collections.abc import Callable

from ._connection import Connection, Target
from ._errors import Rejected


class Attempt:
    def __init__(
        self, target: Target, on_done: Callable[[], None], greet: Callable[[Target], Connection] = Connection
    ) -> None:
        self._outcome: Connection | Exception | None = None
        self._is_wanted = True
        self._process = os.getpid()
        try:
            threading.Thread(
                target=self._run, args=(target, on_done, greet), name="evencast-connect", daemon=True
            ).start()
        except RuntimeError as error:
            # Any other is from a signal's handler, and the thread may be running.
            if "new thread" not in str(error):
                raise
            # The process is at its limit, or is a Python 3.12 whose main thread has returned.
            self._run(target, on_done, greet)

    def outcome(self) -> Connection | Exception | None:
        """`None` while it goes on."""
        return self._outcome if self._process == os.getpid() else ConnectionError("the process has forked")

    def close(self) -> None:
        self._is_wanted = False
        if isinstance(self._outcome, Connection):
            self._outcome.close()

    def _run(
        self, target: Target, on_done: Callable[[], None], greet: Callable[[Target], Connection]
    ) -> None:
        try:
            self._outcome = greet(target)
        except (OSError, Rejected, ValueError) as error:
            self._outcome = error
        if not self._is_wanted:
            self.close()
        on_done()
