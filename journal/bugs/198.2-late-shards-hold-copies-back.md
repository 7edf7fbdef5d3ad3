# 198.2: After a stall, shards hold timed copies back

A model found it, in a study of the busiest publisher.

**How it showed.** Shards stayed 450 us late for 5 ms, while copies were 1 to 2.3 ms late.

**Cause.** A shard that was 300 us late went before every copy, though its own key might be milliseconds away.

**Fix.** Whichever is further behind goes first, and a shard counts from the latest time that its key allows. [The busiest sender](../the-busiest-sender.md) says why large bodies get less.

**Test.** `after_a_stall_a_shard_goes_before_a_copy_only_if_its_own_key_is_nearer`.
