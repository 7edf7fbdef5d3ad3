# Faults in the core that testers noted by reading

The first two core testers, who were models, listed these as leads that they had no time to run.

| The fault | Cause | Fix |
|---|---|---|
| A new disk that restarted before its first word stood by a stray. | A log with batches and no word was taken for one of format 1, in which anything may have been acknowledged. | A node writes a word before its first batch. |
| A refused opening kept out a lower one that was true, for good, at a node that held a stray. | A node kept only the highest opening that waited for consent. | Once a third of the witnesses object to it, any other takes its place. A true one is fetched again. |
| A start could drop an opening, and its accepted orders, for a stray that it had fetched. | It looked for the batch that the opening built on, which retention may have taken. | The hash in the next batch shows as well that a place is in the chain. |

The second was at first taken to need a thief, and the opening was dropped only when the member's keys changed. But the control of the script for bug 11.9, in which an honest publisher loses three disks,
left a node stuck in 3 of 17 runs, one of them with the binary from before these fixes. Six hundred random runs of lost disks on the pure core had not shown it. To give way after any round without consent was wrong too:
while answers were lost, a stale opening displaced the true one.

They cost one record for each new disk. `crates/proto/tests/venue/reviews.rs` has a test of the first, and `strays.rs` of the other two.

One other lead came to less. Witnesses may consent to a stale opening after a later promise. They object once they have acknowledged the later opening, and before that nothing which it builds on has been confirmed by it. A node that has followed the stale one goes back when the later one comes.

## The fourth tester's leads

The fourth core tester, a model, left these. Each of the four showed on the pure core, in a test that fails without its fix.

| The fault | Cause | Fix | Test |
|---|---|---|---|
| Members that tripled a venue did not take a true bar under an ended key, and the founders then lifted it. | Only the present witnesses were asked. | Two thirds of [the elders](16.2-joiners-miss-a-revoked-keys-orders.md) do as well, if the ended key signed their proof. That needs signers, or an entry in `departures`. | `elders.rs` |
| A publisher that had missed a return to earlier witnesses confirmed an order on one of them and three that had left. | An acknowledgement counted if it named any witnesses that the publisher had ever had. | It counts only as far as a quorum of those witnesses holds the chain too. | `confirmations.rs` |
| A node followed a thief's opening after the revocation. | The opening had been checked when it came, and waited for consent. | When a key ends, a node drops what it has not handed over of that chain. What is true is fetched again. | `thieves.rs` |
| A node missed an abandonment in its gap. | A lost list of jumps passed for a peer that knew of none. | An answer says whether a list went before it, and counts only with that list. | `jumps.rs` |

Another lead was that a node which has just left an equivocator's false version tells `abandoned` to a subscriber that has read the true one elsewhere. By reading that is so, and the subscriber is then shown the confirmed orders again.
The node [cannot know which version a position is in](2.9-dishonest-publisher.md).

## A thief's number near 2^53

A thief could sign such a number, or be promised it, and no new holder could pass it. A lower ceiling only moves the place, and one that rises with time would rest on clocks.

The ceiling now rises with each revocation, by 2^44, which is eleven years of orders at the default rate. No node takes a batch or gives a promise above it, so a new holder always has room above its thief. The roster holds the count, as the signers' replacements or as the file's `departures`.
It is good for 32 revocations of one member without signers, and 94 with them. A key that is revoked by hand needs its entry. An honest number is never near the ceiling, so the check costs one comparison for each batch.
`a_thief_leaves_the_new_holder_numbers_however_high_it_goes` in `crates/proto/tests/venue/thieves.rs` shows it.
