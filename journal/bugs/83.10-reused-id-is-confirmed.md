# 83.10: A reused id is told `confirmed`

A model that read [an earlier account](../steady-clocks.md) found that it had no number. It was then called a limit. A model that audited the promises of 8faa7a69 showed it with two tokens and a lost disk, and found that the argument no longer held.

**How it showed.** For 90 s after a node started, an order that reused an old id with the same bytes was told `confirmed`, and was not published. After a crash or a lost disk, that held for another token's order too.

**Cause.** The node took any order with a known id and bytes for a retry, unless it knew that the id was old or another token's. After a start it often knows neither.

**Why it was called a limit.** In one history, every node stops for a second, and their clocks are set an hour ahead. In another, they stop for an hour. The nodes then have the same disks and clocks, and were said to get the same frame, which is owed its number in the first. But a retry has since learnt to say that it is one, so the frames differ.

**Fix.** An id from before the node's start, or whose sender is unknown, gives its number only to an order that says that it is a retry. Any other is refused as `old_id`, which the released libraries hear as unknown. The libraries now say so of every resend under a trader's own id. The ids from before a start no longer have ages. See [the decision](../a-retry-names-its-node.md).

**Tests.** `an_id_from_before_a_long_stop_is_known_to_be_old` in `crates/proto/tests/venue/confirmations.rs`, which was expected to fail. `only_a_retry_gets_the_number_of_an_order_whose_sender_is_unknown` in `crates/api/tests/server/senders.rs`. `test_a_retry_gets_the_tapes_number_through_a_restart_and_a_lost_disk` tries every client.
