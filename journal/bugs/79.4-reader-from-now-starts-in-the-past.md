# 79.4: A reader from now starts in the past

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**How it shows.** `evencast tape` with no `--from` connects to a node that has just started on an empty or old disk. It gets the whole history, or ends with `too_old`.

**Cause.** The node took the end of its own tape for the present.

**Fix.** A node that has started answers such a request only once it has caught up. The first fix waited only while the refusal was `catching_up`, and the tester's script still failed. A starting node can say `cut_off` or `surveying` too. A reader with several endpoints goes on to the next meanwhile.

**Cost.** At a node that starts while the tape is stopped, that reader waits in its first connection, and is not told `tape_stopped`.

**Test.** `test_a_reader_from_now_is_given_no_old_block_by_a_node_that_has_just_started` in `clients/python/tests/test_tape.py`.
