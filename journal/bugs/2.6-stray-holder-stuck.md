# 2.6 The holder of a stray got no more of that publisher's orders

**Found by** the tester of the core, a model.

**How it showed.** In a venue of five, one witness held an unconfirmed order from a lost disk. It came back after another witness had stopped, and then showed none of the publisher's later orders, which confirmed
nothing more. In a venue of ten, three holders were stuck for good once two other members had left.

**Cause.** A holder follows an opening once a decisive number of witnesses consent, and it objects itself. So holders and absent witnesses shared one third.

**Fix.** The witnesses count the consent while it is still there, and keep the result. See [reviews and appeals](../reviews-and-appeals.md). No threshold was lowered.

**Cost.** A start during which a witness is away costs each other witness one question to each of its fellows, and a record in its log.

**A wrong guess.** At first a publisher asked for this whenever a witness had not answered before it opened. At a crowded start that is nearly always so, and in the simulator none of 25 slow venues then took its capacity.
It now asks only about witnesses that have neither answered nor acknowledged 50 ms after the opening is confirmed. Witnesses also keep to 500 such questions a second, and put them off while they are behind.

**What is left.** A witness that stops within about 50 ms and a round trip of the opening's confirmation has not been counted. The holder then waits until it is back or removed.

**Tests.** `the_holder_of_a_stray_follows_though_a_witness_has_stopped_and_the_others_have_restarted` and `the_holders_of_a_stray_follow_though_witnesses_that_consented_have_left` in `crates/proto/tests/venue/strays.rs`.
