"""The evidence, from outside a Linux process, that it lives while its writer takes no turn."""

import math
import os
import time
from typing import IO

# Linux's PF_EXITING and PF_SIGNALED. Every thread of a process that is dumping core has one of them.
_DYING = 0x4 | 0x400


def open_own_thread() -> IO[bytes]:
    """The file from which `Vitals` reads the state of the calling thread."""
    return open("/proc/thread-self/stat", "rb", 0)


class Vitals:
    def __init__(self, process: int, thread_file: int) -> None:
        # The id that `clock_getcpuclockid` gives, which Python does not wrap.
        self._clock = ~process << 3 | 2
        self._thread_file = thread_file
        self._used_ns, self._ran_at = 0, -math.inf

    def has_lived(self, within_s: float) -> bool:
        """True if the thread is neither stopped nor dying, and its process has run lately or is about to.

        A thread that waits for the interpreter's lock wakes at each switch interval to ask for it. So a
        process uses processor time even during a call that sleeps, and a frozen one uses none.
        Call this often.
        """
        state, *_, flags = os.pread(self._thread_file, 4096, 0).rpartition(b")")[2].split()[:7]
        now, used_ns = time.monotonic(), time.clock_gettime_ns(self._clock)
        if used_ns != self._used_ns or state == b"R":
            self._used_ns, self._ran_at = used_ns, now
        return state in (b"R", b"S", b"D") and not int(flags) & _DYING and now < self._ran_at + within_s
