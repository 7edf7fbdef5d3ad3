# 181.8: One unsigned brief stops confirmations at every node

A tester, a model, found it on real daemons, with one altered member.

**How it showed.** A member that was no clerk sent its peers a brief that named one old batch three million times. Each node's tape thread took 32 s over it, and the median confirmation rose from 0.07 s to 23 s. The sender was never shunned.

**Cause.** Every place in a brief was looked up before anything was checked. A false brief could not be told from a true one whose batches were late, and its retries held back the true feed's entry.

**Fix.** [The certificate is checked first](../false-entries.md), and must cover just the brief's blocks. A step of zero is refused, and a chain's end never moves back, so no batch is named twice. A long brief is not expanded at all. Only the briefs that have failed wait to be tried again, and a peer whose brief the true one contradicts is shunned.

**Tests.** `crates/replica/tests/false_notes`, which the fuzz target `replica` shares.
