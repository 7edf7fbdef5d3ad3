# 184.4: An opening fences the running writer, and is told that it has lapsed

A model that tested 8faa7a69 found it.

**How it showed.** A node's disk failed reads just after an opening had gone out through it. The program was told that its lease had lapsed, and the running writer was fenced. A program that took that for a failure left the name with no writer.

**Cause.** The libraries asked whether an opening had been sent only when it timed out. It can also be stopped by a block that the node cannot give, a restart of the tape, a change of firm or a withdrawn token.

**Fix.** In all three libraries, an opening that may fence ends as unknown whatever stops it, unless the tape itself has refused it as `too_many`. A writer with several nodes already tries the next after 2 s, before its node gives up.

**Tests.** `an_opening_that_has_been_sent_ends_as_unknown_whatever_stops_it`, in Rust and in `clients/python/tests/scripted_node.mjs`, and `test_so_it_is_if_its_node_cannot_read_the_block` in Python.
