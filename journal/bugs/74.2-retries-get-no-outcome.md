# 74.2: retries of orders with an expiry got no outcome

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**How it showed.** Of 500 confirmed orders that were retried together, most ended as unknown. So did a single retry after 9 s, if the node's small tape had retired its block.

**Cause.** A search of the tape began by resetting its whole state, which dropped all but 64 of the waiting retries. And each retry read its block afresh, though the tape, unlike the log, does not keep 90 s.

**Fix.** [One function](../one-outcome.md) now gives every outcome. The node reads the block of each order that has an expiry as soon as it is final, and remembers the result. Where it cannot tell, it says `unknown` at once.

**Test.** `every_retry_gets_the_tapes_word_in_whatever_order_they_come` and `an_outcome_outlasts_its_block_though_no_client_waited_for_it` in `crates/api/src/outcomes.rs`.
