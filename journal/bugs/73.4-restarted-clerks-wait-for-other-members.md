# 73.4: Restarted clerks wait for members that are no clerks

A tester, a model, found it on real daemons at 971e8a31. It is fixed.

**How it showed.** Three of seven members were off, and none of them was a clerk. Two of the four clerks restarted cleanly, and the tape stayed stopped, in two runs of two.

**Cause.** While the tape stood still, a replica counted as caught up only when over half of the peers that it called had answered.

**Fix.** The word of a quorum of the clerks in office is enough.

**Test.** `the_word_of_a_quorum_is_enough_while_other_members_are_silent_or_lie` in `crates/replica/tests/replicas/silence.rs`.
