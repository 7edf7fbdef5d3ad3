# 204.1: A removal does not wait for the log of the node beside it

A model found it by reading the fix of [193.4](193.4-a-founder-with-a-new-disk-passes-for-the-history.md), and showed it on real daemons while it [recorded clients through removals and outages](../records-through-removals.md). It breaks Confirmed, and the manual's word that `submit` refuses a removal "until that node has caught up". It takes no fault.

**How it showed.** Two members on links of 6 Mbit/s joined a venue of two that had 3,000 confirmed orders of 4 KB, and became its clerks. The signers submitted the removal of the old members beside a new one, again and again. It was accepted once that node had the whole tape, while its `status` still said "catching up". Both new members then had every order on the tape. But a subscriber got 1,315 to 2,825 of them. One node gave a `gap`, and the other went `live` with none ([204.3](204.3-a-removed-members-chain-is-never-given-up.md)). No retention had been reached.

The tape and the log race for the link. The script showed it in 2 of 3 runs, and a draft in 1 of 2. In the script's third run the log won. The control, which waits until both new members have caught up, passed in its one run.

**The cause.** `may_gain_from`, in src/commands/operate/history.rs, reads `tape.behind.unwrap_or(!health.caught_up)`. Before 193.4 the guard read `health.caught_up`, which is about the log. That fix put the tape's state in its place, where it needed both. A log is not filled from old blocks of the tape.

**The fix.** The status has the field `fetching`, which is the part of `caught_up` that does not depend on the tape's moving. The guard needs both that and the tape's state. Other members that stay fetch the rest from that node, which can prove it by the tape's hashes.

[The script](../../tests/record/removal_waits_for_the_log.py) takes three minutes. The race is too narrow for a quick test on daemons, so the guard's reading of the status has a unit test.
