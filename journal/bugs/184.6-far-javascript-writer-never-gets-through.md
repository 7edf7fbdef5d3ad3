# 184.6: After a pause, a far JavaScript writer never gets an order through

A model that tested the libraries of 8faa7a69 found it.

**How it showed.** A writer was 100 ms from its node, which paused for 3 s. Every later order ended as unknown. This was 79.8 again.

**Cause.** It gave up only the orders with under 100 ms left. So the first order of each try came too late, and the rest were out of turn.

**Fix.** The margin doubles with each such refusal, from 20 ms to 2 s, as in the other libraries.

**Test.** `a_far_writer_gets_past_its_stale_orders`, in `clients/python/tests/scripted_node.mjs`.
