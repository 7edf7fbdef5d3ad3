# 122.1: a crashed Python writer's lease is renewed, and some Pythons silently get no understudy

A tester, a model, found it at 475c4788, by trying faults that other projects have reported.

**The promise.** The lease lapses if the process dies or freezes, and it outlasts a long call on Linux (docs/trading.md).

**How it showed.**

- A writer with a lease of 0.3 s crashed. Its lease was renewed for 11 s while the kernel wrote its core, so its quotes stood.
- conda-forge's Pythons have no `os.memfd_create`. The error was suppressed, and one long call ended the lease.
- An embedded Python got no understudy, and a killed one was not replaced. Neither said so.
- I then found that a program which ends without closing its writer keeps the lease for as long as Python takes to free its objects.

**Cause.** [The understudy](../understudy.md) renewed unless it saw a reason not to, and it knew one reason: a stopped process.

**Fix.** It renews only while `_vitals.py` has evidence. The writer's own thread must exist, and be neither stopped nor dying, and the process must have used processor time within a beat. A thread that waits for the interpreter's lock wakes every 5 ms, so that holds during a call that sleeps. A program's exit closes the understudy's pipe.

The memory comes from the C library if `os` lacks the call, and an embedded Python starts the interpreter of its own installation. The writer's thread replaces an understudy that has ended or has been silent for 10 s, and logs each loss and each failed start.

A replacement had a trap. The board can hold a claim of the writer's that failed, and only the old understudy knew that. A new one would have sent that order in a second turn. The writer now tells it which open turns are renewals.

| Option that lost | Why |
|---|---|
| Also look for `CoreDumping` in /proc | It is one more exception, and misses a slow exit and a frozen process |
| Go by processor time alone | The thread that dumps the core uses plenty |
| Have a thread answer from inside one long system call | Any stop, such as a profiler's, ends that call, and a new one needs the interpreter's lock |
| A file in /dev/shm | A container has 64 MB there, and a full one kills the writer by SIGBUS |

None of these was built.

**Limits.** A program that has raised `sys.setswitchinterval` above a beat, and then sleeps while it holds the lock, gave no evidence, so its lease lapsed. [129.1](129.1-healthy-writer-lapses-unreported.md) mends that. An understudy that is killed during a long call is replaced only after it. A handler of the program's own that runs on after a crash looks like a long call.

**Tests.** In clients/python/tests/test_understudy.py, both cases of `test_a_lease_lapses_while_its_program_is_still_ending` failed before: no standby got the name in 60 s. The tester's two scripts and their controls pass. That file passed 20 runs of 20 on busy cores, and one on conda-forge's real 3.14.

## State
It is fixed.
