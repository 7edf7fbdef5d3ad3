# 184.7: A busy JavaScript writer loses its lease while the tape waits

A model that tested the libraries of 8faa7a69 found it.

**How it showed.** A writer submitted 5,000 orders a second while two of four clerks paused for 2.5 s. Its lease lapsed.

**Cause.** Its limit of 4,096 open turns held back its renewals too.

**Fix.** The limit holds back only new orders.

**Test.** `a_writer_renews_its_lease_however_many_turns_are_open`, in `clients/python/tests/scripted_node.mjs`.
