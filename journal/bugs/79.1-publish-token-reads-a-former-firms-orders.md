# 79.1: A token that may only publish reads a former firm's orders, and a reload throws its writer out

Two testers, both models, found it at 971e8a31 on real daemons. Its grade is Hole, and it is fixed.

**How it shows.** There were three forms. The signers take a node out of its firm, and a writer's open stream there goes on getting the old firm's orders. A writer that connects again after that change gets no blocks and no error, and never ends. And any reload of the tokens closes such a writer's stream as `forbidden`.

**Cause.** Rights were checked in three places with three rules. The firm was checked once, at the request, and a failure was silent. A reload asked for `read` whenever a stream read the tape at all.

**Fix.** `Pass::denial` is the one rule. A connection runs it on every turn, before it is fed, with the newest tokens and roster. A stream that fails is told its node's firm, and closed as `forbidden`. A writer ends once [every endpoint has said so](../choosing-an-endpoint.md). A node that has just started may have an old roster, so it ends such a stream without that final word.

**Cost.** Such a writer no longer reads its own lapse, so its open orders end as unknown. A library of release 0.4.0 goes on connecting, and its orders end as not sent. To show it the lapses alone would still tell a stranger when the firm's quotes are withdrawn.

**Test.** `test_a_token_that_may_only_publish_reads_no_firm_that_its_node_has_left_and_its_writer_ends` and `test_a_reload_leaves_a_writer_alone_whose_token_may_only_publish` in `clients/python/tests/test_access.py`.
