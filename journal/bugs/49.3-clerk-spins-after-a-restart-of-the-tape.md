# 49.3: Once the signers have restarted the tape, a clerk that restarts can spin for ever

[The tape's long record](../tape-record.md), by a model, found it in two builds of what became c97c039a. Its grade is Stall, and it is fixed.

**How it shows.** Some time after a `restart-tape`, a clerk is killed and started. It never votes again, and its memory grows by about 400 MB a second. Restarts do not cure it. It ended two records.

**Cause.** A restart of the tape began at epoch 2^32, and the engine opens files for every epoch from 0 on when it resumes. The tester's two guesses, a missing batch and a mute link, were both wrong. The saved files of a stalled venue showed the cause at once.

**Fix.** Since 0ed71a29 the engine's epoch is small. `assert_needs_restart` in testbed/clerks guards it. A record with three restarts of the tape among 46 faults then held.
