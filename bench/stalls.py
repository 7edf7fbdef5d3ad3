#!/usr/bin/env python3
"""Says where the time of the slowest hand-overs in `evencast bench node` went. It needs root and perf.

    bench/stalls.py target/dist/evencast --role busiest

Each order that took longer than 500 us has its wait split by what the core thread was doing meanwhile.
"""

import bisect
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

SLOW_S = 500e-6
SAMPLE_S = 100e-6
# A thread that is on a core and is not sampled for this long has been stopped by the virtual machine's host.
UNSAMPLED_S = 3 * SAMPLE_S

Timeline = list[tuple[float, str]]


def core_thread(bench: subprocess.Popen[bytes]) -> str:
    while bench.poll() is None:
        for comm in Path("/proc").glob("[0-9]*/task/*/comm"):
            try:
                if comm.read_text() == "evencast-core\n" and is_under(
                    comm.parts[2], bench.pid
                ):
                    return comm.parent.name
            except OSError:
                continue
        time.sleep(0.2)
    sys.exit("the benchmark ended before its node started")


def is_under(pid: str, ancestor: int) -> bool:
    while pid not in ("0", str(ancestor)):
        pid = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1]
    return pid != "0"


def script(data: Path, fields: str) -> list[tuple[float, str]]:
    command = ["perf", "script", "-i", str(data), "--ns", "-F", fields]
    lines = subprocess.run(
        command, capture_output=True, text=True, check=True
    ).stdout.splitlines()
    return [
        (float(at), rest.strip())
        for at, _, rest in (line.partition(":") for line in lines)
    ]


def timeline(thread: str, events: Timeline, samples: Timeline) -> Timeline:
    """Each entry is a state of the thread, and the time until which it lasted."""
    states, state, last = [], "asleep", 0.0
    for at, text in sorted(events + samples):
        names = [
            re.sub(r"[\d/:]+$", "", it)
            for it in re.findall(r"_comm=(.*?) \w+_pid", text)
        ]
        running = "stopped by the host" if at - last > UNSAMPLED_S else "running"
        if f"next_pid={thread} " in text:
            behind = (
                "waking an idle core"
                if names[0] == "swapper"
                else f"queued behind {names[0]}"
            )
            states.append((at, behind if state == "asleep" else state))
            state = "running"
        elif f"prev_pid={thread} " in text:
            states.append((at, running))
            state = f"preempted by {names[1]}" if "prev_state=R" in text else "asleep"
        elif "target_cpu" in text:
            states.append((at, "asleep" if state == "asleep" else running))
        else:
            symbol = re.sub(r"<[^<>]*>", "", text.partition(" ")[2]).split("::")[-2:]
            states.append(
                (
                    at,
                    f"running: {'::'.join(symbol)}"
                    if running == "running"
                    else running,
                )
            )
        last = at
    return states


def apportion(states: Timeline, waits: list[tuple[float, float]]) -> Counter[str]:
    spent: Counter[str] = Counter()
    for start, end in waits:
        place = bisect.bisect(states, (start, ""))
        while start < end and place < len(states):
            until, state = states[place]
            spent[state] += round(1e6 * (min(until, end) - start))
            start, place = until, place + 1
    return spent


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        out = Path(scratch)
        bench = subprocess.Popen(
            [sys.argv[1], "bench", "node", "--out", scratch, "--times", *sys.argv[2:]]
        )
        thread = core_thread(bench)
        record = ["perf", "record", "-q", "-N", "-k", "monotonic_raw", "-o"]
        switches = [
            "-e",
            "sched:sched_switch",
            "--filter",
            f"prev_pid=={thread}||next_pid=={thread}",
        ]
        wakings = ["-e", "sched:sched_waking", "--filter", f"pid=={thread}"]
        sampling = ["-t", thread, "-e", f"cpu-clock/period={round(SAMPLE_S * 1e9)}/"]
        recorders = [
            subprocess.Popen([*record, str(out / "events"), "-a", *switches, *wakings]),
            subprocess.Popen([*record, str(out / "samples"), *sampling]),
        ]
        bench.wait()
        for recorder in recorders:
            recorder.terminate()
            recorder.wait()
        states = timeline(
            thread,
            script(out / "events", "time,trace"),
            script(out / "samples", "time,ip,sym"),
        )
        rows = (
            line.split(",")
            for line in (out / "hand-overs-0.csv").read_text().splitlines()[1:]
        )
        waits = [
            (int(readable) / 1e9, int(received) / 1e9) for readable, received in rows
        ]
    slow = [(start, end) for start, end in waits if end - start > SLOW_S]
    spent = apportion(states, slow)
    kinds: Counter[str] = Counter()
    for state, micros in spent.items():
        kinds[state.partition(":")[0]] += micros
    print(
        f"{len(slow) / len(waits):.2%} of the orders were slow. Meanwhile the core thread was:"
    )
    functions = Counter(
        {state: micros for state, micros in spent.items() if ":" in state}
    )
    for state, micros in kinds.most_common(7) + functions.most_common(10):
        print(f"{micros / max(1, spent.total()):4.0%} {state[:60]}")


if __name__ == "__main__":
    main()
