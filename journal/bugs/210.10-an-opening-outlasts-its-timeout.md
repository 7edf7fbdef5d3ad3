# 210.10: An opening outlasts its timeout while a change of firm waits for the tape

A model found it by reading, and showed it on real daemons. Python, Rust and the command all waited, and JavaScript did not.

**How it showed.** The tape has no quorum, and the signers put a node in a firm. A writer that opens there with a timeout of 2 s was still waiting 12 s later, with no word. By the code it waits until the tape goes on, and only then gives up.

**Cause.** A writer first asks its nodes for their firm. A node holds that answer back while its firm is changing, and goes on with its heartbeats. The timeout began to count only after that step.

**Fix.** The question has the opening's deadline. Nothing has been sent by then, so the writer has fenced nobody.

**Test.** `test_an_opening_times_out_while_a_change_of_firm_waits_for_the_tape`.
