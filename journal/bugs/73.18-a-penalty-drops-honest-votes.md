# 73.18: One message that looks false costs an honest clerk half a second of votes

A reviewer, a model, found it by reading 971e8a31. It is fixed.

**How it showed.** It was not seen in a run. A clerk looks false when it serves the stub of a proposal to a slower one, or signs with a key that the other's roster lacks.

**Cause.** The link acknowledged each message, and the gate then dropped all of that clerk's for 500 ms. The engine sends most votes only once.

**Fix.** The gate now stands before the link, so what it refuses is sent again. A false message costs a quarter of the sender's burst, so only a run of them closes the gate.

Two other findings of that review need no change. The engine is never told whom the gate has blocked, which no longer matters, since nobody's answers are dropped. And a clerk votes against a proposal that has a report under a key which it lacks, where the engine's contract would have it wait. But the roster that brings the key restarts the engine, so a wait would lose the same view.

**Test.** `a_flood_or_a_run_of_false_messages_costs_only_its_sender_and_not_for_long` in `crates/clerk/src/clerk/gate.rs` holds the price. `a_note_that_the_gate_refuses_is_not_acknowledged` holds the order of the gate and the link. Both fail without the fix.
