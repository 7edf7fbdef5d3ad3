# 11.3: A witness that has taken a gap says that all before it is past retention, though it holds it (a limit)

Found by the third core tester, a model. Its grade is Loss, and it is fixed. It is a way round the fix for 2.4.

## The promise

Only orders that are past retention at their publisher, and at all of its witnesses within reach, are reported as a `gap` (D11).

## How it shows

In a venue of five, node 2 keeps 1 GiB and the others 1 MiB. Node 1 confirms 1,000 orders, and 3,000 more while node 2 is stopped. The small logs wrap, and node 2 returns and rightly takes
a gap. It still replays the first 1,000 orders. Node 5 then starts on a new disk, and its subscribers are told that those are a `gap`. If node 2 was never away, node 5 gets them all.
So one outage of a member with a long log takes all of that log's earlier history from the venue.

## The cause

`Chain::extend` in crates/store/src/index.rs raises the chain's `floor` to the end of a gap, and `Shared::visit_chain` in chain.rs reads from no lower. `Server::send_slice` in
crates/proto/src/repair/serve.rs therefore answers that the hole is past retention. The entry for [1.10](1.10-batch-before-a-gap.md) gives the reason: what lies before a gap may have been abandoned unseen.
But that is true only of an unconfirmed tail, the node shows those orders to its own subscribers, and neither the promise nor the known issues make the exception.

## The fix

A gap no longer hides what precedes it. The log leaves out only those batches that a known jump has abandoned, and the node learns of such a jump from its peers as it takes the gap.

**Cost.** If no such jump is known, a late node is given the stray that the witness's own subscribers were shown. A gap that was taken by release 0.2.0 still hides its past.

**Tests.** `a_witness_that_has_taken_a_gap_gives_what_precedes_it_but_for_a_stray` in `crates/proto/tests/venue/holders.rs`, and `strays_before_a_gap_are_not_given_to_peers` in `crates/store/src/tests/damage.rs`.

## Gaps that release 0.2.0 took

They no longer hide their past either, and the chain's `floor` and the word's `keeps_past` are gone. The cost is the one above: a stray whose jump nobody knows is given to a late node.

## A stray whose jump the tape has

A test for what was left showed more. A new disk also took a stray from a holder that was behind, though the tape's cut had told it of the jump. It showed that order, and then withdrew it. It now takes no batch that a final opening jumps over.
`a_new_disk_takes_no_stray_that_the_tape_has_passed_over` in `crates/proto/tests/venue/holders.rs` failed without that.

## A stray whose jump the cut no longer has

The cut keeps 64 openings of each publisher, and two among 4,000. When the tape passes a chain's head, the node now notes in a word where its unproven tail begins, since a later start would not know. If it then takes a gap there, and the cut's openings do not reach back to the head, the log withholds that tail. Peers, replays, `final` and the search for a retried id all treat it as part of the gap, until a backfill shows that the next batch builds on it.

- The note takes two numbers that format 3 wrote as zeros. Earlier releases ignore them, and the index keeps eight such words for each chain.
- My first rule doubted any gap with a start in it that began over 2^18 numbers past the head. A busy publisher passes that in minutes, so the rule also asks whether the cut has an opening that the node has passed.
- A replay first asked peers for the doubted batches too. Those came as refills in the middle of batches that the log held, and a read from the chain's start then skipped the earlier ones. The store's test caught that, and the hole now begins after them.

**Cost.** If the tail was in fact final, the gap is wider by the orders that were waiting for a block when the node left.

**Tests.** `a_new_disk_takes_no_stray_whose_jump_is_older_than_those_that_the_cut_keeps` in crates/proto/tests/venue/strays.rs failed without it, and `batches_that_may_have_been_abandoned_in_a_gap_are_given_to_nobody_until_a_hash_leads_to_them` is in crates/store/src/tests/gaps.rs.

## Every unproven tail

The node now withholds such a tail before any gap, since [the tape may have taken another version](207.2-a-lost-version-stays-before-a-gap.md) with no opening at all.

## State

No fix is possible where the holder never knew which of its batches were final. That is so for a gap that release 0.2.0 took, and for one of over 64 starts that a later release took before this fix, or that a node takes after it has lost its tape and kept its log. The holder's last batch is well signed and follows its chain, just as if it had been confirmed. To withhold every batch that might be a stray is the loss that this entry began with. `a_new_disk_takes_no_stray_whose_jump_is_from_before_the_tape` is expected to fail.
