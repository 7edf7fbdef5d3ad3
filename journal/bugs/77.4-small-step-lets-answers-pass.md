# 77.4: After a step of under a second, answers pass a publisher's orders

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**How it showed.** A clock that was 0.9 s slow was set right. For 0.85 s all of that node's orders named one instant in the future, and landed long before it. Answers passed them by up to 816 ms, with no `late` mark.

**Cause.** For up to 50 ms the node added its old offset to the new clock. Instants did not fall back afterwards, and the copies were not held to match.

**Fix.** A step [does not show](../one-time.md#a-step-of-one-hosts-clock) until the clerks' answers have been held against it. Where the time really falls, a batch is held until the instant that it names.

**Tests.** `a_step_of_one_hosts_clock_never_shows_in_its_time` in `crates/replica/src/venue_time/tests.rs`, and `orders_land_at_the_instants_that_they_name_after_the_clock_has_fallen_back` in `crates/proto/tests/venue/holds.rs`.
