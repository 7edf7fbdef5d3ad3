# Three faults in the core that testers noted by reading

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

Two other leads came to less:

- Witnesses may consent to a stale opening after a later promise. They object once they have acknowledged the later opening, and before that nothing which it builds on has been confirmed by it. A node that has followed the stale one goes back when the later one comes.
- A thief can sign a number near 2^53 before its key is revoked, and no new holder can pass it. That is so. Any lower ceiling only moves the place, and one that rises with time would rest on clocks. The member must be removed and admitted under a new id, as after an equivocation, which a thief can also bring about.
