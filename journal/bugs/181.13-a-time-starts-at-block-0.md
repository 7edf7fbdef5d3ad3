# 181.13: A reader that starts at a time is given the tape from block 0

A tester, a model, found it on real daemons.

**How it showed.** The endpoints were a node and an archive, and the node had retired the block of that time. The command, Python and JavaScript all began at block 0. A node that was behind began at its own end, ten blocks early.

**Cause.** A node names the first block that it cannot rule out. The libraries kept that number and dropped the time, and so asked the archive for block 0.

**Fix.** All three libraries keep the time until the first block has come, and give it to each endpoint. For a time that has passed, a node names no block while it is still to get the ones that decide it.

Answering `too_old` in place of `taping` would be plainer, but the libraries of 0.5.0 would wait for `taping` for ever.

**Tests.** `a_past_time_waits_for_the_blocks_that_the_node_is_still_to_get` in `crates/api/src/seek.rs`, and `test_an_engine_resumes_from_an_archive_as_from_a_node` for Python. The tester's script covers all three libraries.
