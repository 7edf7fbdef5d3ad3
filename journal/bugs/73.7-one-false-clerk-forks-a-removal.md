# 73.7: One false clerk of four can fork the tape while two others are removed

A reviewer, a model, found it by reading 971e8a31. It is fixed.

**How it showed.** Of clerks A, B, C and D, the last two are cut off from A. The signers remove them, and they do not hear of it. A and B were then a quorum, and so were B, C and D. A false B could sign with both. The same short certificates kept [new clerks from joining](73.8-new-clerks-never-join.md).

**Cause.** The rest of a committee went on if they were a third of its seats. That put one of them in every other quorum, but not an honest one.

**Fix.** [Any two quorums now share a third of the seats](../quorums-that-share-a-third.md). Otherwise the signers restart the tape.

**Cost.** A venue that loses two clerks of four, or three of seven, needs `restart-tape`.

**Test.** `any_two_quorums_under_any_two_rosters_share_a_third_of_the_seats` in `crates/tape`, and `one_false_clerk_of_four_makes_no_second_tape_while_two_are_removed` in `testbed/clerks`.
