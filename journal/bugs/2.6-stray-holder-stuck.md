# 2.6 The holder of a stray got no more of that publisher's orders

**Found by** the tester of the core, a model.

**How it showed.** In a venue of five, one witness held an unconfirmed order from a lost disk. It came back after another witness had stopped, and then showed none of the publisher's later orders, which confirmed
nothing more. In a venue of ten, three holders were stuck for good once two other members had left.

**Cause.** A holder follows an opening once a decisive number of witnesses consent, and it objects itself. So holders and absent witnesses shared one third.

**Fix.** The witnesses count the consent while it is still there, and keep the result. See [reviews and appeals](../reviews-and-appeals.md). No threshold was lowered.

**Cost.** A start during which a witness is away costs each other witness one question to each of its fellows, and a record in its log.

**A wrong guess.** At first a publisher asked for this whenever a witness had not answered before it opened. At a crowded start that is nearly always so, and in the simulator none of 25 slow venues then took its capacity.
It now asks only about witnesses that have neither answered nor acknowledged 50 ms after the opening is confirmed. Witnesses also keep to 500 such questions a second, and put them off while they are behind.

**What is left.** A witness may stop between its promise and the moment that the others have counted it, which is up to half a second. If it and the holders are over a third of the witnesses, the holders wait until it is back or removed,
and the publisher confirms nothing meanwhile. To a holder that looks just like a confirmed order which one false witness denies, so it needs evidence of what the stopped witness said. These ways were worked on paper, and none was built:

| Option | Verdict |
|---|---|
| Tell no confirmation until the opening is settled | The wait is the same, and every start during which a witness is down would confirm later. |
| Have witnesses sign their acknowledgements of an opening | Such a signature never lapses. A dishonest publisher could collect them for a false opening from each new disk in turn, and in the end withdraw a confirmed order. That trades a wait for a loss. |
| Have them sign promises that bind them to acknowledge nothing lower | It covers the whole half second, but a new disk forgets that it is bound, so the signatures can be collected in the same way. |

`crates/proto/tests/venue/stalemates.rs` has a test of it that is expected to fail.

**Tests.** `the_holder_of_a_stray_follows_though_a_witness_has_stopped_and_the_others_have_restarted` and `the_holders_of_a_stray_follow_though_witnesses_that_consented_have_left` in `crates/proto/tests/venue/strays.rs`.
