# 77.7: The test of `evencast probe` failed once on a swamped machine

A run of CI met it at dc7017b9, beside other work that took the load of 32 cores to over 500.

**How it showed.** In `probe::honest_hosts_get_their_last_router_and_no_lie_is_credited`, the report on the liar "hop from its own subnet" lacked a figure. No lie was credited.

**Cause.** It is not traced. Neither the survey nor the test had changed. I guess that the rig's delayed links held replies past the survey's timeouts.

[A later study](../ci-in-two-halves.md#the-five-tests) made it fail in the same way by stalling either the wires or the command, and mended the second.
