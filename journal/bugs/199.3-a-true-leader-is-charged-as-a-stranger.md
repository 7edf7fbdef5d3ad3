# 199.3: A clerk charges a true leader as a stranger, and shuts out its votes

A model [suspected it](../checking-the-clerks-fixes.md) of a clerk that wakes from a pause. A simulation then showed a second way.

**How it showed.** In `sim tape --scenario cut-off --charge 3` on a busy machine, seven leaders followed each other, and most clerks logged `shut=1`. That the shut clerk was the last leader is by reading.

**Cause.** A proposal costs 32 times as much if its sender neither leads nor is about to. But a leader's last proposals arrive after its term, and a clerk that wakes reads its backlog before its engine has learnt the view. A full proposal then costs half a second, and eight may be in flight.

**Fix.** A clerk that has led within 2.5 s pays the usual price, and so does everyone in the first turn after a pause.

**What it costs.** A false clerk has the usual price for 2.5 s longer in each of its terms.

**Test.** `a_clerk_does_not_charge_the_last_leader_as_a_stranger_nor_anyone_when_it_wakes`.
