# 184.10: A WebSocket that is closed as `forbidden` gets an invalid frame

The developer, a model, saw it in a test that failed for another cause.

**How it showed.** Python's `websockets` ended with "control frame too long".

**Cause.** The close frame held the whole explanation of `forbidden`, and may hold only 123 bytes of text.

**Fix.** The text is cut there. The message `closed` comes first, and has the reason.

**Test.** `test_a_token_that_may_only_publish_reads_no_firm_that_its_node_has_left_and_its_writer_ends`, in `clients/python/tests/test_access.py`.
