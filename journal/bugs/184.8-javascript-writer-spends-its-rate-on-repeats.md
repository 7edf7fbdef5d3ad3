# 184.8: A JavaScript writer spends its rate on repeats

A model that tested the libraries of 8faa7a69 found it.

**How it showed.** A writer submitted 2,000 orders under a token of 200 a second. About 900 timed out, and about 3,400 repeats went on the tape.

**Cause.** After each refusal it sent every turn again that the tape had yet to show, though the node had taken most.

**Fix.** It sends again from the refused turn. All renewals have one id, so a refused one counts as the earliest that has no answer. Python and Rust still begin at their first open turn in that case, which costs them some repeats and no outcome.

**Test.** `a_writer_sends_again_only_from_the_refused_turn`, in `clients/python/tests/scripted_node.mjs`.
