# 77.1: A route that is longer out than back makes all of a member's orders late

A tester, a model, found it at 971e8a31 on real routers. It is fixed.

**How it showed.** With 48 ms out and 32 ms back, every order was `late`, and every answer came before its order on the tape, while `status` said `fair`. A post did not help.

**Cause.** The hold took a clerk's credit for the notice's delay.

**Fix.** The hold covers [the delay that the clerks report](../a-notices-delay.md).

**Tests.** `a_notice_is_in_time_though_the_way_out_is_longer_than_its_credit` in `crates/proto/tests/venue/holds.rs`, and two in `crates/replica/src/venue_time/tests.rs`.
