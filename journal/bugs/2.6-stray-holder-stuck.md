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
and the publisher confirms nothing meanwhile. To a holder that looks just like a confirmed order which one false witness denies, so it needs evidence of what the stopped witness said. That evidence was built, and undone.

Each witness signed an opening as it took it, and gave the signature to the publisher, which passed it on to any holder that asked. The holder counted it as consent. It took about 30 lines, and was run on the pure core in two forms:

| A signature counts | This bug's test | The false witness of [bug 2.17](2.17-members-can-overload.md) | A confirmed order |
|---|---|---|---|
| Unless that witness objects now | Passes | Still stalls the holder | Is withdrawn |
| Always | Passes | No longer stalls it | Is withdrawn |

A signature outlives its witness's disk. Of 13 witnesses, a dishonest publisher gives four an order and nine an opening that passes over it, and keeps their signatures. Four of the nine then replace their disks, one at a time, and acknowledge the order.
With one false witness, that confirms it. While those four are cut off, the publisher shows their old signatures to a holder, which withdraws the order. Never more than two witnesses are faulty at once, and that holder hears just what it hears in this bug.
So the fix trades a wait for a loss. `an_opening_that_two_thirds_once_held_withdraws_no_order_that_two_thirds_have_acknowledged_since` stays, to guard against it.

These ways were only worked on paper:

| Option | Verdict |
|---|---|
| Tell no confirmation until the opening is settled | The wait is the same, and every start during which a witness is down would confirm later. |
| Have witnesses sign promises that bind them to acknowledge nothing lower | It covers the whole half second, but a new disk forgets that it is bound, so the signatures can be collected in the same way. |
| Use signatures, and let a new disk or joiner acknowledge nothing until about two thirds of the witnesses say that they hold no rival | It should be safe. But every chain's first confirmation would wait for a question from each witness to each other one, at a venue's first start and at each new seed. |

`crates/proto/tests/venue/stalemates.rs` has a test of it that is expected to fail.

**Tests.** `the_holder_of_a_stray_follows_though_a_witness_has_stopped_and_the_others_have_restarted` and `the_holders_of_a_stray_follow_though_witnesses_that_consented_have_left` in `crates/proto/tests/venue/strays.rs`.

**Since [the tape decides](../one-answer.md).** The rest is fixed too, and its test in `stalemates.rs` passes.
