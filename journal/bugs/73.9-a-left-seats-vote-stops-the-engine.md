# 73.9: The vote of a clerk that has left makes the engine panic, and three panics erase a clerk's votes

A reviewer, a model, found it by reading 971e8a31. A tester then showed the panic on real daemons. It is fixed.

**How it showed.** `status` said "its consensus engine stopped: verified quorum must assemble".

**Cause.** The engine counted a true vote from a seat that had been left, beside a stand-in's echo. Those made no certificate. After three failures of any kind, the clerk deleted the engine's files, which hold its votes.

**Fix.** A vote from such a seat does not verify. After three failures the clerk keeps its files, and asks for a new epoch.

**Test.** `votes_under_a_revoked_key_do_not_stop_the_engine` and `an_engine_that_keeps_failing_erases_no_vote` in `testbed/clerks`.
