# 75.7: Slow readers of one large block take gigabytes

A tester, a model, found it on real daemons at 971e8a31. It is fixed.

**How it showed.** Twenty-four readers asked for a block of 60 to 150 MB, and read nothing. The node grew by up to 2,817 MiB, and another client had no heartbeat for 3.2 s.

**Cause.** Each connection read and kept the whole entry, on the API's one thread. Each request for a proof did the same.

**Fix.** Readers of a large entry share one copy, and all such copies together take at most 256 MiB. A proof is sent in pieces from the same store. See [bounds](../bounds.md#readers).

With a block of 67 MB that release 0.4.0 had stored, the same readers then grew the node by 70 MiB, and the longest pause in heartbeats was 0.8 s. That is one run.

**Tests.** Those in crates/api/src/passages.rs.
