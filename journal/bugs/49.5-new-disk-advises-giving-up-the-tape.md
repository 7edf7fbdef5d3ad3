# 49.5: A node that is only behind advises the signers to restart the tape

[The tape's long record](../tape-record.md), by a model, found it at c97c039a. Its grade is Wrong, and it is fixed.

**How it shows.** The first clerks hand over, and later leave. A joiner or a new disk then says `needs_restart` until it has fetched the handover, and `status` prints `restart-tape 0`, which would give up every block.
In three records the signers took that advice, with the highest number of any member. The sound clerks had meanwhile made more blocks, so the tape stopped.

**Cause.** The node judged the clerks of its own last block by the newest roster.

**Fix.** Since b56e7feb, it advises a restart only once it has caught up, and has heard of no later block for 5 s. The record counts such advice as a breach of NoOperator.
