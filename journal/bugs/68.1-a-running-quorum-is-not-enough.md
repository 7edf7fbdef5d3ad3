# 68.1: The tape stops though a quorum of the clerks is running (open)

[The final check](../final-check-with-the-tape.md), by a model, found it at 891fc32b. Its grade is Stuck. The promise is corrected, and the limit stays.

**The promise.** docs/guarantees.md said that to confirm an order or start a node takes a quorum of the clerks "running: 3 of 4, 5 of 7".

**How it shows.** Ten scripts that pass on 0.3.0 waited in vain for 30 to 60 s, each with such a quorum.

| Clerks | What happened | Scripts |
|---|---|---|
| 4 or 5 | One starts on an empty disk while another is down or cut off | 7 |
| 10 | The same, while three are cut off | 1 |
| 5 | One's key is revoked while another is down, which is 7.2 | 1 |
| 7 | Two of the founders have never started | 1 |

**Why it stays.** A clerk with an empty disk has forgotten its votes, so it counts as one of the faulty. And a quorum of empty disks cannot tell a new venue from one whose tape the others hold, which was [50.1](50.1-empty-disks-begin-a-second-tape.md). The changelog and the operator's page said so, and the page of promises did not.

No order is lost. The record's fault `strand` plays the first row, and the tape goes on once the other clerk is back.

If the empty disk voted, it and one clerk that had missed the last block would be two of a quorum of three. One false clerk could then fork the tape. `a_quorum_goes_on_though_one_of_it_has_a_new_disk` in `testbed/clerks` is expected to fail.

## Five or six clerks

That argument holds only where two quorums share just a third of the seats. Among five they share three, which is one more than the false clerk and the empty disk. So we let a clerk that had lost votes go on with a quorum, wherever the committee had a seat to spare for each such clerk. That ended the stall, but [it could fork the tape](107.1-new-disks-use-a-seat-that-is-not-spare.md), and is undone. `four_clerks_of_five_go_on_though_one_of_them_has_a_new_disk` is expected to fail.

## State

The fix for five and six clerks failed. No fix is possible for four, seven, ten and so on. Say that A has a new disk, D is away, and B and C know of no further block. A cannot tell that from a world in which it made one with B and D, and B is false.

Nor can a new venue start without a clerk. Its disks and messages are those of a quorum that has lost its disks, while the absent clerk holds the tape.
