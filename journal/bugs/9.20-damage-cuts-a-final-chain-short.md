# 9.20: Damage to the last batch of a member that has left hides a confirmed order for good

The second tester of the operator's tools, a model, found it. Its grade is Loss.

## The promise

docs/guarantees.md says that a confirmed order reaches every subscriber, even if its publisher leaves. docs/log-format.md says that a node fetches
damaged batches from its peers.

## How it showed

A member leaves while one node holds an unconfirmed order of its, so the others note that its chain is final. One bit then flips in the last batch of
that chain at one node, where no checkpoint covers it. After a restart that node never shows the confirmed order. It tells no `gap`, and says
`caught_up` and `disk_ok`. A bit in the batch before is mended.

## The cause

`recover` in crates/store/src/recover.rs skips the frame, so the head falls back by one batch. No later batch links to the lost one, so no hole
opens, and only ordinary repair could fetch it. But the later `Word` survives, and `is_final` does not say at which end the chain is final.
`Streams::review_final_chains` in crates/proto/src/stream/words.rs applies it to the shorter chain, and `Core::follows` then ignores every peer that
has more. By reading, the final chain of a barred member goes the same way.

## The fix

A start that has skipped damage no longer takes a chain for final if its head lies before the damage. The core then compares it with its peers' as after a crash,
and makes it final again. That holds for a barred member too.

`a_chain_that_may_have_lost_its_last_batch_is_not_final` in `crates/store/src/tests/damage.rs` shows it.
