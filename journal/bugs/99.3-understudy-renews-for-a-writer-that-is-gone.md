# 99.3: An understudy renews the lease of a writer that is gone

A tester, a model, found it on real daemons, soon after [the understudy](../understudy.md) was added, which caused it.

**How it shows.** A program opened a writer, forked a worker, and replaced itself by `exec`. Five leases later, no standby had taken over.

**Cause.** The understudy ends when its parent's id changes or its pipe closes. An `exec` keeps the id, and the worker had a copy of the pipe.

**Fix.** A forked child closes those pipes. A fork by C code, which runs none of Python's hooks, would still keep them.

**Test.** `test_a_forked_worker_does_not_keep_the_understudy_alive` in `clients/python/tests/test_turns.py` failed before, and passed 20 runs of 20 after. The tester's script passes.

## State
It is fixed.
