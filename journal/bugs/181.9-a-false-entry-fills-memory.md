# 181.9: One false entry fills a node's memory

A tester, a model, found it on real daemons, with one altered member.

**How it showed.** A member sent one entry, unasked, of 32 MiB and with no certificate. The node's memory rose by 1,068 MiB, and a clerk under a limit aborted. Entries of 512 MiB were accepted.

**Cause.** A transfer took whatever claimed to have the next block. It was decoded before any check, and a change of writers takes 5 bytes on the wire and about 170 in memory. Checkpoints, briefs and the fetcher of old blocks had the same fault.

**Fix.** A transfer takes only as many pieces as it has asked for. Entries, briefs and checkpoints are [skimmed and checked](../false-entries.md) before they are decoded. An entry of over 32 MiB is checked while it comes. A peer also pays for the bytes that its requests make this node read.

**Tests.** `crates/replica/tests/false_notes`, and for a long true entry `an_entry_that_is_too_long_to_take_on_trust_is_checked_as_it_comes`.
